package dev.driftwood.continuation.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.BothEngines;
import dev.driftwood.continuation.Guests;
import org.junit.jupiter.api.Test;

class RemovedFolderTest {
    /** Each round moves the folder that once led to the descriptor's own below a long name, and removes that. */
    private static final String RENAMES = """
            (module
              (import "wasi_snapshot_preview1" "path_create_directory" (func $make (param i32 i32 i32) (result i32)))
              (import "wasi_snapshot_preview1" "path_remove_directory" (func $remove (param i32 i32 i32) (result i32)))
              (import "wasi_snapshot_preview1" "path_rename" (func $rename (param i32 i32 i32 i32 i32 i32) (result i32)))
              (import "wasi_snapshot_preview1" "path_open" (func $open (param i32 i32 i32 i32 i32 i64 i64 i32 i32) (result i32)))
              (import "driftwood" "open" (func $pause (param i32 i32) (result i32)))
              (memory 1) (data (i32.const 8) "tmp/a") (data (i32.const 16) "b/one") (data (i32.const 24) "tmp/b/%s")
              (func $must (param i32) (if (local.get 0) (then unreachable)))
              (func (export "_start") (local $round i32)
                (call $must (call $make (i32.const 3) (i32.const 8) (i32.const 5)))
                (call $must (call $open (i32.const 3) (i32.const 0) (i32.const 8) (i32.const 5) (i32.const 2)
                  (i64.const 0) (i64.const 0) (i32.const 0) (i32.const 0)))
                (loop
                  (call $must (call $make (i32.const 3) (i32.const 24) (i32.const 5)))
                  (call $must (call $rename (i32.const 3) (i32.const 8) (i32.const 5) (i32.const 3) (i32.const 24) (i32.const 1006)))
                  (call $must (call $remove (i32.const 3) (i32.const 24) (i32.const 1006)))
                  (call $must (call $rename (i32.const 3) (i32.const 24) (i32.const 5) (i32.const 3) (i32.const 8) (i32.const 5)))
                  (br_if 0 (i32.lt_u (local.tee $round (i32.add (local.get $round) (i32.const 1))) (i32.const 500))))
                (drop (call $pause (i32.const 16) (i32.const 5)))))""".formatted("x".repeat(1_000));

    @Test
    void renamesDoNotMakeTheDescriptorOfARemovedFolderGrow() {
        BothEngines function = Guests.wat(RENAMES);

        assertThat(Runs.bothWays(function, Runs.inputs("{}")).continuationBytes())
                .singleElement()
                .matches(bytes -> bytes < 16 << 10);
    }
}
