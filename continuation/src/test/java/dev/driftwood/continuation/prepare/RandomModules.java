package dev.driftwood.continuation.prepare;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Guests;
import dev.driftwood.wasm.binary.BinaryModule;
import dev.driftwood.wasm.binary.WasmDecoder;
import dev.driftwood.wasm.binary.WasmEncoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;

/** Small modules that are at most a few mistakes away from being valid. */
final class RandomModules {
    private static final int HEADER_BYTES = 8;

    private static final ByteString BASE = ByteString.copyFrom(Guests.assemble("""
            (module
              (type (func)) (type (func (result i32 f64))) (type (func (param i32) (result i32)))
              (import "driftwood" "arguments" (func (param i32 i32) (result i32)))
              (table (export "table") 4 9 funcref) (memory (export "tabld") 1 2)
              (tag $none) (tag $one (param i32))
              (global (export "g") (mut i32) (i32.const -1)) (global f64 (f64.const 1)) (global i64 (i64.const 1))
              (func $a (type 2) (local i64 f32 f64) (local.get 0))
              (func $b (type 1) (i32.load16_s offset=3 (i32.const 0)) (global.get 1))
              (func $c (export "_start") (export "_stars")
                (try (do (throw $one (call $a (i32.const 1)))) (catch $one (drop)) (catch_all (rethrow 0))))
              (start $c)
              (elem (i32.const 1) $a $b) (elem funcref (ref.func $c) (ref.null func)) (elem declare func $a)
              (data (i32.const 8) "data") (data (i32.const 300) "more"))"""));

    /** In hexadecimal. Those with a slash are written around other code. */
    private static final String[] INSTRUCTIONS =
            ("00 00 00 01 0f 1a 1a 1b 1c017f 1c017c 0c00 0c01 0d00 0d01 0e010001 0e0000 "
                            + "0800 0801 0900 0901 1001 1002 110100 110200 2000 2000 2001 2002 2003 2100 2201 2300 2301 2400 2401 "
                            + "4100 4100 4200 3f00 4000 fc0a0000 fc0b00 280200 290300 2c0100 360200 390300 05 0b 19 0700 1800 "
                            + "0240/0b 027f/0b 0201/0b 0340/0b 037c/0b 0440/0b 047f/0b 0440/05/0b 047f/05/0b 0401/05/0b 0640/0b "
                            + "d070 d06f d1 d201 d200 1c0170 2500 2600 2501 fc080100 fc0902 fc0c0100 fc0d02 fc0d03 fc0e0000 fc0f00 fc1000 fc1100 "
                            + "0202/0b 0302/0b 0402/0b 0402/05/0b 0602/19/0b "
                            + "0640/0700/0b 067f/0701/19/0b 0640/19/0b 0640/1800 067f/1801")
                    .split(" ", -1);

    private static final int[] BYTES = {0, 0, 1, 1, 2, 3, 4, 5, 0x0B, 0x40, 0x6F, 0x70, 0x7C, 0x7F, 0x80, 0x80, 0xFF};

    private final Random random;

    RandomModules(long seed) {
        random = new Random(seed);
    }

    byte[] next() {
        return switch (random.nextInt(4)) {
            case 0 -> withSectionsChanged();
            case 1 -> withBody(damaged(body(), random.nextInt(2)));
            case 2 -> withBody(numericBody());
            default -> withBody(body());
        };
    }

    /** Any number after the prefix of vectors, mostly on vectors, with any of the kinds of immediates. */
    byte[] nextWithVectors() {
        var code = new StringBuilder();
        for (int operands = 1 + random.nextInt(5) / 2; operands > 0; operands--) {
            code.append("200").append(mostlyVector());
        }
        int number = random.nextInt(0x118);
        code.append("fd%02x%02x".formatted((number & 0x7F) | 0x80, number >> 7));
        boolean isOfLane = number >= 0x54 && number <= 0x5B;
        if (number <= 0x0B || isOfLane || number == 0x5C || number == 0x5D) {
            code.append("0" + random.nextInt(6) + "00");
        }
        int lanes = number == 0x0C || number == 0x0D ? 16 : isOfLane || (number >= 0x15 && number <= 0x22) ? 1 : 0;
        random.ints(lanes, 0, (2 << random.nextInt(5)) + 1).forEach(lane -> code.append("%02x".formatted(lane)));
        code.append(random.nextInt(8) == 0 ? "" : "210" + mostlyVector());
        return withBody(ByteString.copyFrom(HexFormat.of().parseHex("04017e017d017c017b" + code + "20000b")));
    }

    private int mostlyVector() {
        return random.nextInt(5) > 0 ? 4 : random.nextBoolean() ? 0 : random.nextInt(4);
    }

    private static byte[] withBody(ByteString body) {
        var module = BinaryModule.of(BASE);
        var bodies = new ArrayList<>(module.bodies());
        bodies.set(0, body);
        return module.withBodies(bodies).bytes();
    }

    private ByteString body() {
        return bodyOf(code(3) + List.of("", "00", "2000").get(random.nextInt(3)));
    }

    /** Any numeric or memory instruction, on locals of any types, whose result goes to a local of any type. */
    private ByteString numericBody() {
        var code = new StringBuilder();
        for (int operands = 1 + random.nextInt(2); operands > 0; operands--) {
            code.append("200").append(random.nextInt(4));
        }
        int opcode = random.nextInt(0x28, 0xCD);
        code.append(opcode > 0xC4 ? "fc0" + (opcode - 0xC5) : "%02x".formatted(opcode));
        code.append(opcode <= 0x3E ? "0" + random.nextInt(4) + "00" : "");
        return bodyOf(code + (opcode >= 0x36 && opcode <= 0x3E ? "" : "210" + random.nextInt(4)) + "2000");
    }

    private static ByteString bodyOf(String code) {
        return ByteString.copyFrom(HexFormat.of().parseHex("03017e017d017c" + code + "0b"));
    }

    private String code(int depth) {
        var code = new StringBuilder(random.nextInt(3) == 0 ? "00" : "");
        for (int left = depth == 0 ? 0 : random.nextInt(3); left > 0; left--) {
            for (char each : INSTRUCTIONS[random.nextInt(INSTRUCTIONS.length)].toCharArray()) {
                code.append(each == '/' ? code(depth - 1) : String.valueOf(each));
            }
        }
        return code.toString();
    }

    private byte[] withSectionsChanged() {
        record Section(int id, ByteString contents) {}
        var sections = new ArrayList<Section>();
        for (var in = new WasmDecoder(BASE.substring(HEADER_BYTES)); in.hasMore(); ) {
            int id = in.u8();
            if (id == 10 && random.nextBoolean()) {
                sections.add(new Section(12, new WasmEncoder().u32(2).build()));
            }
            sections.add(new Section(id, in.sized()));
        }
        sections.add(new Section(0, new WasmEncoder().name(".debug_line").build()));
        int chosen = random.nextInt(sections.size());
        Section section = sections.get(chosen);
        switch (random.nextInt(12)) {
            case 0 -> sections.remove(chosen);
            case 1 -> sections.add(random.nextInt(sections.size()), section);
            case 2 -> Collections.swap(sections, chosen, random.nextInt(sections.size()));
            case 3 -> sections.set(chosen, new Section(random.nextInt(16), section.contents()));
            default -> sections.set(chosen, new Section(section.id(), damaged(section.contents(), random.nextInt(2))));
        }
        var out = new WasmEncoder().bytes(BASE.substring(0, HEADER_BYTES));
        sections.forEach(each -> out.bytes(each.id()).sized(each.contents()));
        return out.build().toByteArray();
    }

    private ByteString damaged(ByteString bytes, int moreTimes) {
        int at = random.nextInt(bytes.size() + 1);
        int old = at < bytes.size() ? bytes.byteAt(at) & 0xFF : 0;
        int any = BYTES[random.nextInt(BYTES.length)];
        var out = new WasmEncoder().bytes(bytes.substring(0, at));
        switch (random.nextInt(6)) {
            case 0 -> {}
            case 1 -> out.bytes(any, old);
            case 2 -> out.bytes(old ^ 1 << random.nextInt(Byte.SIZE));
            // The same number in more bytes, or nearly.
            case 3 ->
                out.bytes(old | 0x80)
                        .bytes(ByteString.copyFrom(HexFormat.of().parseHex("80".repeat(random.nextInt(10)))))
                        .bytes(any);
            default -> out.bytes(any);
        }
        ByteString result =
                out.bytes(bytes.substring(Math.min(at + 1, bytes.size()))).build();
        return moreTimes == 0 ? result : damaged(result, moreTimes - 1);
    }
}
