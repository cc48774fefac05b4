// The globals and the modules of Node that a script gets when it names them, and packages that need them. Node prints the same.
import { Buffer as ImportedBuffer } from "node:buffer";
import nodeCrypto, { createHash, createHmac, randomInt } from "node:crypto";
import path from "node:path";
import { Readable } from "node:stream";
import { URL as ImportedUrl } from "url";
import { parse } from "csv-parse/sync";
import { jwtVerify, SignJWT } from "jose";
import { DateTime } from "luxon";
import { v4, v5, version } from "uuid";

const show = (...values) => console.log(JSON.stringify(values));
const nameOfError = (action) => Promise.resolve().then(action).then(() => "none", (error) => error.name);

const text = Buffer.from("żółw?>\ud800");
show(ImportedBuffer === Buffer, ["hex", "base64", "base64url", "latin1"].map((encoding) => text.toString(encoding)));
show(text.toString("utf8", 1, 4), text.toString(undefined, -1), Buffer.from("xbw_", "base64url"), `${Buffer.from([0xe2, 0x82, 65])}`);

const url = new URL("../ü b?x=1 2#é", "HTTPS://Bücher.example:443/a/b/");
url.searchParams.append("é", "&");
show(url, ImportedUrl === URL, URL.canParse("nothing"), await nameOfError(() => new URL("nothing")));

const bytes = new Uint8Array([1, 2, 3, 4]);
const original = { map: new Map([[1, new Set([2])]]), part: bytes.subarray(1, 3), view: new DataView(bytes.buffer, 2), error: new RangeError("x") };
const copy = structuredClone(Object.assign(original, { itself: original }));
bytes.fill(0);
show(copy.itself === copy, copy.map.get(1).has(2), copy.part, copy.part.buffer === copy.view.buffer, copy.error instanceof RangeError);
show(await nameOfError(() => structuredClone(show)));

const encoded = new Uint8Array([0x93, 0xfa, 0x96, 0x7b]);
show(["utf-16le", "utf-16be", "windows-1251", "shift_jis", "gbk"].map((label) => new TextDecoder(label).decode(encoded)));
show(await nameOfError(() => new TextDecoder("klingon")), await nameOfError(() => new TextDecoder("utf-16", { fatal: true }).decode(text.subarray(0, 1))));

show(createHash("md5").update("é").digest("hex"), createHmac("sha512", "k").update("ff", "hex").digest("base64"));
show(new Uint8Array(await crypto.subtle.digest("SHA-1", encoded)).join(), nodeCrypto.timingSafeEqual(bytes, encoded));
show(version(crypto.randomUUID()), new Set(crypto.getRandomValues(new BigUint64Array(100))).size, nodeCrypto.randomBytes(9).length);
show([...new Set(Array.from({ length: 200 }, () => randomInt(-1, 2)))].sort());

show(["a10", "a2"].sort(new Intl.Collator("en", { numeric: true }).compare), Intl.NumberFormat("en-US").format(1e6), new Intl.DateTimeFormat("en-US").format(0));
show(path.join("a", "../b.c"), await Readable.from(["a", "b"]).toArray());

const key = new Uint8Array(32);
const token = await new SignJWT({ a: 1 }).setProtectedHeader({ alg: "HS256" }).sign(key);
show(token, (await jwtVerify(token, key)).payload, await jwtVerify(token, key.fill(1)).catch((error) => error.code));
show(version(v4()), v5("a", v5.URL), parse("\ufeffa,b\n1,é", { bom: true }));
show(DateTime.fromISO("2020-01-02T03:04:05Z").plus({ days: 40 }).toFormat("yyyy-MM-dd LLL"));
