// Each case uses one part of what a script is given, and prints what it saw.

function thrownBy(action) {
  try {
    return `nothing, but ${action()}`;
  } catch (error) {
    return error.code ?? error.name;
  }
}

let calls = 0;
const squares = Array.from({ length: 50_000 }, (_, n) => ({ square: n * n }));

const cases = {
  range() {
    console.log(driftwood.read("b/one", 1000, 4), driftwood.read("b/one", 1_499_998).length, driftwood.read("b/one", 2e6).length);
  },
  objects() {
    driftwood.write("b/out/text", "żółw 🐢");
    driftwood.write("b/out/view", new DataView(Uint8Array.of(1, 2, 3, 4).buffer, 1, 2), { contentType: "x/y" });
    const created = driftwood.write("b/out/once", new ArrayBuffer(0), { ifVersion: 0 });
    console.log(created.size, driftwood.write("b/out/once", "again", { ifVersion: 0 }));
    driftwood.appendBlind("b/out/text", "!");
    console.log(driftwood.append("b/out/text", "").size, driftwood.readText("b/out/text"), driftwood.read("b/out/view"));
    console.log(driftwood.list("b/out/").map(({ name, size }) => `${name}:${size}`).join());
    console.log(driftwood.list("b/out/", { after: "b/out/once", limit: 1 })[0].name);
    console.log(driftwood.delete("b/out/once", { ifVersion: created.version + 100 }), driftwood.delete("b/out/once"));
    const object = driftwood.open("b/two");
    console.log(driftwood.stat("b/out/once"), object.size, object.version === driftwood.stat("b/two").version, object.read(5, 7).length);
    object.close();
    console.log(thrownBy(() => object.read()), thrownBy(() => driftwood.read("b/missing")));
  },
  scratch() {
    const bytes = Uint8Array.of(1, 2, 3);
    console.log(driftwood.stat("/tmp/a"), driftwood.write("/tmp/a", bytes), driftwood.append("/tmp/b", "żółw").size);
    const opened = driftwood.open("/tmp/a");
    bytes[0] = driftwood.read("/tmp/a")[1] = 9;
    driftwood.read("b/one", 0, 1);
    driftwood.append("/tmp/a", Uint8Array.of(4));
    console.log(opened.read(), driftwood.read("/tmp/a", 2, 9), driftwood.readText("/tmp/b"));
    console.log(driftwood.write("/tmp/a", "", { ifVersion: opened.version }), driftwood.delete("/tmp/a", { ifVersion: 0 }));
    console.log(driftwood.list("/tmp/").map(({ name, size }) => `${name}:${size}`).join(), driftwood.delete("/tmp/a"));
    console.log(thrownBy(() => driftwood.read("/tmp/a")), thrownBy(() => driftwood.read("/b/one")));
  },
  oddNames: () => console.log(JSON.stringify(driftwood.list("b/n/").slice(-3).map(({ name }) => name))),
  manyObjects: () => console.log(driftwood.list("b/many/").length, driftwood.list("b/many/", { limit: 1001 }).at(-1).name),
  misuse() {
    const mistakes = [
      () => driftwood.read(),
      () => driftwood.read("b/one\0x"),
      () => driftwood.read("b/one", { offset: 1 }),
      () => driftwood.read("b/one", -1),
      () => driftwood.read("b/one", 0.5),
      () => driftwood.write("b/out", 5),
      () => driftwood.write("b/out", "", { contenttype: "x/y" }),
      () => driftwood.fork(Array(257), () => 0),
    ];
    console.log(mistakes.map(thrownBy).join());
  },
  fork() {
    const results = driftwood.fork(["b/one", "b/two"], (name, index) => {
      console.log("task", index, ++calls);
      return { bytes: driftwood.read(name, 0, 2), when: new Date(index), large: 2n ** 70n };
    });
    console.log(results, calls, results[0].bytes instanceof Uint8Array, driftwood.fork([], () => 0));
  },
  randomInTasks() {
    const first = Math.random();
    console.log(new Set([first, ...driftwood.fork([0, 1, 2], Math.random), Math.random()]).size);
  },
  timeAndRandomness() {
    const before = Date.now();
    setTimeout(() => console.log(new Date(before).toISOString(), Date.now() - before, Math.random()), 1500);
  },
  ownState() {
    squares[7].square += driftwood.args.add;
    console.log(++calls, squares[7].square, driftwood.read("b/one", 0, 1).length, squares[49_999].square);
  },
  async order() {
    const seen = [];
    setTimeout(() => seen.push("late"), 20);
    clearTimeout(setTimeout(() => seen.push("never"), 5));
    setTimeout(() => seen.push(driftwood.stat("b/one").size), 10);
    queueMicrotask(() => seen.push("microtask"));
    await new Promise((resolve) => setTimeout(resolve, 30));
    console.log(seen);
  },
  text() {
    const decoder = new TextDecoder();
    const pieces = [...new TextEncoder().encode("\ufeffa€🐢")].map((byte) => decoder.decode(Uint8Array.of(byte), { stream: true }));
    const damaged = Uint8Array.of(0x61, 0xf0, 0x9f, 0x62, 0xed, 0xa0, 0x80, 0xc3);
    console.log(pieces.join(""), decoder.decode(damaged), thrownBy(() => new TextDecoder("utf8", { fatal: true }).decode(damaged)));
    console.log(btoa("\xffab\0"), escape(atob("/2FiAA")), new TextEncoder().encode("\ud800"));
    const cycle = { map: new Map([[1, 2]]) };
    cycle.self = cycle;
    console.log("%s is %d%%", "x", "5", cycle, undefined, null, 1n);
    console.error("not in the result");
  },
  unsupportedLocales() {
    for (const call of [
      () => "ä".localeCompare("z", "sv"),
      () => "ä".localeCompare("z", "de-u-co-phonebk"),
      () => "a日".localeCompare("ab", "en"),
      () => [1000n].toLocaleString("de-DE"),
      () => (1).toLocaleString("en", { style: "currency", currency: "EUR" }),
      () => Uint8Array.of(1).toLocaleString("en", { notation: "compact" }),
      () => new Date(0).toLocaleDateString("en-US", { month: "long" }),
      () => new Date(0).toLocaleTimeString(undefined, { timeZone: "Asia/Tokyo" }),
      () => "i".toLocaleUpperCase("tr-TR"),
      () => "a日".localeCompare("ab"),
    ]) {
      try {
        console.log(call());
      } catch (error) {
        console.log(error.message);
      }
    }
  },
  recursion() {
    let depth = 0;
    const dive = () => (depth++, dive() + 1);
    const readAt = (level) => (level === 0 ? driftwood.read("b/one", 0, 3).length : readAt(level - 1) + 1);
    const nested = "[".repeat(40_000);
    console.log(thrownBy(dive), depth > 4000, readAt(4000), thrownBy(() => JSON.parse(nested)));
  },
};

await cases[driftwood.args.case]();
