;; `mix` of Main.hs. Its input is the steps and the seed, in 32 bits each, and it exits with the result.
(module
  (import "wasi_snapshot_preview1" "fd_read" (func $read (param i32 i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "proc_exit" (func $exit (param i32)))
  (memory 1)
  (data (i32.const 0) "\10\00\00\00\08\00\00\00")
  (func (export "_start") (local $steps i32)
    (drop (call $read (i32.const 0) (i32.const 0) (i32.const 1) (i32.const 8)))
    (local.set $steps (i32.load (i32.const 16)))
    (loop
      (i32.store (i32.const 20)
        (i32.rem_u (i32.add (i32.mul (i32.load (i32.const 20)) (i32.const 75)) (i32.const 74)) (i32.const 65537)))
      (br_if 0 (local.tee $steps (i32.sub (local.get $steps) (i32.const 1)))))
    (drop (i32.div_u (i32.const 1) (i32.load (i32.const 20))))
    (call $exit (i32.load (i32.const 20)))))
