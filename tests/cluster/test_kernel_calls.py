"""What one call of a kernel means, and which modules are refused. test_kernel_jobs.py has them on clusters."""

import os
import random
import subprocess

import pytest
from harness import LAZULI, REPOSITORY
from kernels import CALL, from_c, from_text

WASI = '"wasi_snapshot_preview1"'
WRITE = f'(import {WASI} "fd_write" (func $write (param i32 i32 i32 i32) (result i32)))'
EXIT = f'(import {WASI} "proc_exit" (func $exit (param i32)))'
ECHO = r"""#include <stdio.h>
int main(int argc, char **argv) {
  static char buffer[3 << 20];
  for (int i = 0; i < argc; ++i) printf("[%s]", argv[i]);
  for (size_t n; (n = fread(buffer, 1, sizeof buffer, stdin)) > 0;) fwrite(buffer, 1, n, stdout);
  fputs("done\n", stderr);
  return argc;
}
"""


@pytest.fixture
def call(lazuli, program):
    return lambda kernel, *words, memory=64, input=b"": lazuli.call(
        "eval", kernel, program(CALL), "--", memory, *words, input=input)


def message_of(done):
    assert (done.returncode, done.stdout) == (1, b""), done
    return done.stderr.decode()


def starting(body, rest="(memory 1)"):
    return f'(module {EXIT} {rest} (func (export "_start") {body}))'


def test_it_gets_arguments_and_input_and_gives_a_code_and_output(call, tmp_path):
    data = random.Random(1).randbytes(7 << 20)
    done = call(from_c(tmp_path, ECHO), "", "λ b", input=data)
    assert (done.stdout, done.stderr) == ("3\n[k][][λ b]".encode() + data, b"done\n")


def test_a_minimum_may_be_of_other_functions_of_its_operands(lazuli, program, tmp_path):
    both = "(local.get 0) (local.get 1)"
    kernel = from_text(tmp_path, starting(f"""(local f64 f64)
        (local.set 0 (f64.add (f64.load (i32.const 0)) (f64.const 3))) (local.set 1 (f64.load (i32.const 8)))
        (call $exit (i32.trunc_f64_s (f64.max (f64.max {both}) (f64.copysign {both}))))"""))
    main = program('import Control.Kernel\nmain = print (run (Kernel "k" 16) [] mempty)')
    assert lazuli.ok("eval", kernel, main) == '(3,"")\n'


def test_its_input_may_be_a_slice(lazuli, program, tmp_path):
    main = program("""import Control.Kernel
import qualified Data.ByteString.Char8 as B
main = print (run (Kernel "k" 16) [] (B.take 3 (B.drop 2 (B.pack "abcdefg"))))
""")
    assert lazuli.ok("eval", from_c(tmp_path, ECHO), main) == '(1,"[k]cde")\n'


@pytest.mark.parametrize("mib", [0, 3])
def test_each_call_starts_afresh_and_sees_nothing_of_the_machine(lazuli, program, tmp_path, mib):
    kernel = from_c(tmp_path, r"""#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
int calls = 7;
int main(int argc, char **argv) {
  int pages = __builtin_wasm_memory_size(0), more = 1 + 16 * atoi(argv[1]), dirt = 0;
  volatile char *fresh = (char *)(__builtin_wasm_memory_grow(0, more) << 16);
  for (int i = 0; i < more << 16; ++i) dirt += fresh[i]++;
  unsigned random;
  getentropy(&random, sizeof random);
  printf("%d %d %d %d %d %d %d %x", calls++, pages < 4, dirt, (int)time(0), !fopen("k.c", "r"), !getenv("PATH"),
         isatty(1), random);
}
""")
    main = program(f"""import Control.Kernel
import qualified Data.ByteString.Char8 as B
main = mapM_ (\\i -> B.putStrLn (snd (run (Kernel "k" 16) ["{mib}", show i] B.empty))) [1, 2, 3]
""")
    assert lazuli.ok("eval", kernel, main) == "7 1 0 0 1 1 0 669a1a14\n" * 3


def test_no_call_finds_what_an_earlier_one_wrote_anywhere(lazuli, program, tmp_path):
    kernel = from_c(tmp_path, """#include <stdlib.h>
volatile char field[100 << 16];
int main(int argc, char **argv) {
  int seed = atoi(argv[1]), more = seed % 250 ? seed % 5 : 600, dirt = 0;
  volatile char *fresh = (char *)(__builtin_wasm_memory_grow(0, more) << 16);
  for (int i = 0; i < more; ++i) dirt += fresh[(i << 16) + 9]++;
  for (int i = 0; i < (seed % 170 ? 3 : 50); ++i) dirt += field[(seed / 40 + 2 * i) % 100 << 16]++;
  return dirt + 1;
}
""")
    main = program("""import Control.Kernel
import Data.ByteString (empty)
main = print (sum [fst (run (Kernel "k" 64) [show i] empty) | i <- [1 .. 3000 :: Int]])
""")
    assert lazuli.ok("eval", kernel, main) == "3000\n"


def test_cpp_and_its_library_work(call, tmp_path):
    kernel = from_c(tmp_path, """#include <iostream>
#include <map>
#include <string>
int main() {
  std::map<std::string, int> counts;
  for (std::string word; std::cin >> word;) ++counts[word];
  for (auto& [word, count] : counts) std::cout << word << count / 2.0;
}
""", ending="cc")
    assert call(kernel, input=b"b a b").stdout == b"0\na0.5b1"


TABLE = "(memory 1) (table 2 funcref) (elem (i32.const 0) $f) (func $f (param i32))"
TRAPS = {
    "an unused load": (starting("(drop (i32.load (i32.const 65533)))"), "an access outside its memory"),
    "the furthest store": (starting("(i64.store offset=4294967295 (i32.const -1) (i64.const 0))"), "an access"),
    "a copy": (starting("(memory.copy (i32.const 0) (i32.const 1) (i32.const 65536))"), "an access"),
    "a fill": (starting("(memory.fill (i32.const -1) (i32.const 0) (i32.const 2))"), "an access"),
    "a buffer": (starting("(drop (call $write (i32.const 1) (i32.const 0) (i32.const 1) (i32.const 8)))",
                          WRITE + r'(memory 1) (data (i32.const 0) "\ff\ff\ff\ff\02")'), "an access"),
    "unreachable": (starting("unreachable"), "it reached `unreachable`"),
    "a division": (starting("(drop (i64.rem_u (i64.const 1) (i64.const 0)))"), "a division by zero"),
    "an overflow": (starting("(drop (i32.div_s (i32.const 0x80000000) (i32.const -1)))"), "a division that overflows"),
    "a conversion": (starting("(drop (i32.trunc_f32_s (f32.const 2147483648)))"), "a conversion"),
    "a wrong type": (starting("(call_indirect (i32.const 0))", TABLE), "a call through a pointer"),
    "an empty place": (starting("(call_indirect (param i32) (i32.const 0) (i32.const 1))", TABLE), "a call through"),
    "past the table": (starting("(call_indirect (param i32) (i32.const 0) (i32.const 2))", TABLE), "a call through"),
    "a recursion": (starting("(call $f)", "(func $f (call $f))"), "its calls are nested too deeply"),
}


@pytest.mark.parametrize("name", TRAPS)
def test_a_trap_is_an_error(call, tmp_path, name):
    text, reason = TRAPS[name]
    assert f"kernel k trapped: {reason}" in message_of(call(from_text(tmp_path, text)))


def test_memory_that_an_earlier_call_had_is_out_of_bounds(lazuli, program, tmp_path):
    main = program("""import Control.Kernel
import Data.ByteString (empty)
main = if fst (run (Kernel "large" 1) [] empty) == 0 then print (run (Kernel "k" 1) [] empty) else print 0
""")
    load = "(drop (i32.load (i32.const 65536)))"
    kernels = [from_text(tmp_path, starting(load, "(memory 2)"), "large"), from_text(tmp_path, starting(load))]
    assert "kernel k trapped: an access" in lazuli.fails(1, "eval", *kernels, main)


def test_the_depth_at_which_it_traps_depends_on_the_module_alone(call, tmp_path):
    def nested(depth):
        function = "(func $f (param i32) (if (local.get 0) (then (call $f (i32.sub (local.get 0) (i32.const 1))))))"
        return call(from_text(tmp_path, starting(f"(call $f (i32.const {depth}))", function)))

    # Of 2^23, the first call takes 9, and each of the others 11.
    assert nested(762_598).stdout == b"0\n"
    assert "nested too deeply" in message_of(nested(762_599))


def test_a_stack_that_runs_into_the_data_traps(call, tmp_path):
    kernel = from_c(tmp_path, """int data[100000] = {1};
int deep(int n) { volatile int room[100] = {n}; return n ? deep(n - 1) + room[0] : data[room[1]]; }
int main(int argc, char **argv) { data[argc] = 1; return deep(500 * argc); }
""")
    assert "its stack has run into its data" in message_of(call(kernel))


def test_a_failed_assertion_gives_its_message(call, tmp_path):
    kernel = from_c(tmp_path, "#include <assert.h>\nint main(int argc, char **argv) { assert(argc == 5); }")
    assert "Assertion failed: argc == 5" in message_of(call(kernel))


def test_growth_past_its_limit_is_an_error_and_past_its_own_maximum_is_refused(call, tmp_path):
    def grown(pages, memory):
        return call(from_text(tmp_path, starting(f"(call $exit (memory.grow (i32.const {pages})))", memory)), memory=1)

    assert grown(15, "(memory 1)").stdout == b"1\n"
    assert grown(16, "(memory 1 2)").stdout == b"-1\n"
    for pages, memory in ((16, "(memory 1)"), (-1, "(memory 1)"), (0, "(memory 17)")):
        assert "kernel k needs more than its 1 MiB of memory" in message_of(grown(pages, memory))


def test_its_output_is_bounded(call, tmp_path):
    flood = "(loop (drop (call $write (i32.const 1) (i32.const 0) (i32.const 1) (i32.const 8))) (br 0))"
    kernel = from_text(tmp_path, starting(flood, WRITE + r'(memory 1) (data (i32.const 4) "\ff\ff")'))
    assert "kernel k wrote more than 256 MiB" in message_of(call(kernel))


def test_long_copies_may_overlap_either_way(call, tmp_path):
    kernel = from_c(tmp_path, """#include <string.h>
enum { N = 3500000 };
char bytes[N + 9];
int main(int argc, char **argv) {
  for (int i = 0; i < N; ++i) bytes[i] = i % 101;
  memmove(bytes + 8 + argc, bytes, N * argc);
  memmove(bytes + argc, bytes + 9, N * argc);
  for (int i = 0; i < N; ++i) if (bytes[i + 1] != i % 101) return 1;
  memset(bytes, 5, N * argc);
  return bytes[0] + bytes[N - 1] + 1000 * (bytes[N] != (N - 1) % 101);
}
""", "-mbulk-memory")
    assert call(kernel).stdout == b"10\n"


def test_it_may_have_a_thousand_globals(call, tmp_path):
    many = "".join(f"(global (mut i64) (i64.const {7 * i}))" for i in range(1000))
    assert call(from_text(tmp_path, starting("(call $exit (i32.wrap_i64 (global.get 999)))", many))).stdout == b"6993\n"


def test_a_name_that_was_not_attached_is_an_error(call, tmp_path):
    assert "no kernel named k is attached" in message_of(call(from_text(tmp_path, starting(""), "other")))


VALUES = {
    "i32": "0 1 -1 2 31 32 33 128 0x7fffffff 0x80000000 0x12345678".split(),
    "i64": "0 1 -1 2 63 64 0x8000 0x80000000 0x7fffffffffffffff 0x8000000000000000 0x8000008000000001".split(),
    "f32": "0 -0 1 -0.9 2.5 -3.5 0x1p-149 0x1p31 0x1p63 0x1.fffffep127 inf -inf nan -nan:0x1".split(),
    "f64": "0 -0 1 -0.9 2.5 -3.5 0x1p-1074 -2147483648.9 4294967295.9 0x1p63 1e308 inf -inf nan -nan:0x1".split(),
}


def operations():
    """Each with the type of its result, and of its operands."""
    for t in ("i32", "i64"):
        yield from ((f"{t}.{o}", t, [t, t]) for o in
                    "add sub mul div_s div_u rem_s rem_u and or xor shl shr_s shr_u rotl rotr".split())
        yield from ((f"{t}.{o}", "i32", [t, t]) for o in "eq ne lt_s lt_u gt_s gt_u le_s le_u ge_s ge_u".split())
        yield from ((f"{t}.{o}", t, [t]) for o in "clz ctz popcnt extend8_s extend16_s".split())
        yield f"{t}.eqz", "i32", [t]
        for f in ("f32", "f64"):
            for sign in "su":
                yield from ((f"{t}.{o}_{f}_{sign}", t, [f]) for o in ("trunc", "trunc_sat"))
                yield f"{f}.convert_{t}_{sign}", f, [t]
    for f in ("f32", "f64"):
        yield from ((f"{f}.{o}", f, [f, f]) for o in "add sub mul div min max copysign".split())
        yield from ((f"{f}.{o}", "i32", [f, f]) for o in "eq ne lt gt le ge".split())
        yield from ((f"{f}.{o}", f, [f]) for o in "abs neg sqrt ceil floor trunc nearest".split())
    yield from [("i32.wrap_i64", "i32", ["i64"]), ("i64.extend_i32_s", "i64", ["i32"]),
                ("i64.extend_i32_u", "i64", ["i32"]), ("i64.extend32_s", "i64", ["i64"]),
                ("f32.demote_f64", "f32", ["f64"]), ("f64.promote_f32", "f64", ["f32"])]


def as_word(kind, value):
    bits = value if kind[0] == "i" else f"(i{kind[1:]}.reinterpret_{kind} {value})"
    return bits if kind[1:] == "64" else f"(i64.extend_i32_u {bits})"


def assert_matches_the_interpreter(call, tmp_path, definitions, cases):
    """Each case gives 64 bits. Those for which wabt's interpreter traps are left out."""
    exports = "".join(f'(func (export "{i}") (result i64) {case})' for i, case in enumerate(cases))
    from_text(tmp_path, f"(module (memory 16) {definitions} {exports})")
    lines = subprocess.check_output(["wasm-interp", "--run-all-exports", tmp_path / "k.wasm"], text=True).splitlines()
    expected = {case: int(line.rpartition(":")[2])
                for case, line in zip(cases, lines, strict=True) if "error" not in line}
    # The interpreter makes every other NaN canonical.
    expected |= {case: 0x7FF8 << 48 for case in expected if "promote" in case and "nan" in case}
    functions = "".join(f"(func $c{i} (result i64) {case})" for i, case in enumerate(expected))
    body = "".join(f"(i64.store (i32.const {1024 + 8 * i}) (call $c{i}))" for i in range(len(expected))) + f"""
        (i64.store (i32.const 0) (i64.const {8 * len(expected) << 32 | 1024}))
        (drop (call $write (i32.const 1) (i32.const 0) (i32.const 1) (i32.const 8)))"""
    done = call(from_text(tmp_path, starting(body, f"{WRITE} (memory 16) {definitions} {functions}")))
    assert len(done.stdout) == 2 + 8 * len(expected) > 2 + 4 * len(cases), done.stderr
    words = memoryview(done.stdout[2:]).cast("Q")
    assert [(case, word, got) for (case, word), got in zip(expected.items(), words) if word != got] == []


@pytest.mark.parametrize("folded", [True, False])
def test_every_operation_gives_the_bits_that_an_interpreter_does(call, tmp_path, folded):
    definitions, cases = "", []
    for name, result, kinds in operations():
        operands = " ".join(f"(local.get {i})" for i in range(len(kinds)))
        definitions += f"(func ${name} (param {' '.join(kinds)}) (result {result}) ({name} {operands}))"
        rows = [""]
        for kind in kinds:
            rows = [f"{row} ({kind}.const {value})" for row in rows for value in VALUES[kind]]
        cases += [as_word(result, f"({name} {row})" if folded else f"(call ${name} {row})") for row in rows]
    assert_matches_the_interpreter(call, tmp_path, definitions, cases)


def test_accesses_and_branches_give_what_an_interpreter_does(call, tmp_path):
    definitions = r"""(data (i32.const 100) "\80\81\82\83\84\85\86\87\88")
        (global $g (mut f64) (f64.const -nan:0x5)) (global $fixed f32 (f32.const -1.5))
        (func $three (param i64 f64) (result f64 i64 i32 i64 i64 i64)
          (local.get 1) (local.get 0) (i32.const 3) (i64.const 4) (i64.const 5) (i64.const 6))
        (func $sum (param i64) (result i64) (i64.const 0) (local.get 0)
          (loop (param i64 i64) (result i64 i64)
            (local.tee 0) (i64.add) (local.tee 0 (i64.sub (local.get 0) (i64.const 1)))
            (br_if 0 (i32.wrap_i64 (local.get 0))))
          (i64.add))
        (func $pick (param i32) (result i64)
          (block (result i64) (block (result i64) (br_table 0 1 2 0 (i64.const 5) (local.get 0)))
            (i64.add (i64.const 10))) (i64.mul (i64.const 2)))
        (func $choose (param i32) (result i64) (i64.const 9) (i64.const 2)
          (if (param i64 i64) (result i64) (local.get 0) (then (i64.sub)) (else (i64.mul))))
        (func $unsigned (param f64) (result f64) (f64.copysign (f64.const 1) (f64.div (local.get 0) (local.get 0))))"""
    cases = [as_word(t, f"({t}.load{part} offset=1 (i32.const 100))") for t in VALUES
             for part in ["", *(f"{n}_{s}" for n in (8, 16, 32) if t[0] == "i" and n < int(t[1:]) for s in "su")]]
    cases += [f"(i64.store (i32.const 200) (i64.const 0)) ({t}.store{n} (i32.const 200) ({t}.const -2))"
              "(i64.load (i32.const 200))" for t in VALUES for n in ("", 8, 16, 32)
              if not n or (t[0] == "i" and n < int(t[1:]))]
    cases += [f"(call ${name} (i32.const {i}))" for name in ("pick", "choose") for i in (0, 1, 2, 3, -1)]
    cases += ["(call $sum (i64.const 100))", as_word("f64", "(global.get $g)"), as_word("f32", "(global.get $fixed)"),
              as_word("f64", "(call $unsigned (f64.const 0))"), "(select (i64.const 1) (i64.const 2) (i32.const 0))",
              "(call $three (i64.const 8) (f64.const 1)) (i64.mul) (i64.sub) (return)",
              "(call $three (i64.const 8) (f64.const 1)) (drop) (drop) (drop) (drop) (return)"]
    assert_matches_the_interpreter(call, tmp_path, definitions, cases)


REFUSALS = {
    "invalid": (starting("(i32.add (i32.const 1) (i64.const 1)) drop"), "is not valid WebAssembly: type mismatch"),
    "SIMD": (starting("(drop (v128.const i64x2 0 0))"), "needs SIMD, which a kernel is not offered"),
    "threads": (starting("", "(memory 1 1 shared)"), "needs threads"),
    "a 64-bit memory": (starting("", "(memory i64 1)"), "needs a 64-bit memory"),
    "a table that changes": (starting("(drop (table.size 0))", "(table 1 funcref)"), "needs the instruction"),
    "an unknown function": (starting("", '(import "env" "system" (func))'), "needs the import env.system"),
    "a socket": (starting("", f'(import {WASI} "sock_shutdown" (func (param i32 i32) (result i32)))'), "needs the"),
    "a wrong import": (starting("", f'(import {WASI} "fd_read" (func))'), "imports wasi_snapshot_preview1.fd_read"),
    "no start": ("(module)", "exports no function _start"),
    "stray data": (starting("", '(memory 1) (data (i32.const 65535) "ab")'), "puts data outside its memory"),
    "stray functions": (starting("", "(table 1 funcref) (elem (i32.const -1) $exit)"), "puts functions outside"),
    "a huge table": (starting("", "(table 4000000000 funcref)"), "is too large"),
}


@pytest.mark.parametrize("name", REFUSALS)
def test_a_module_is_refused_with_the_reason(call, tmp_path, name):
    text, reason = REFUSALS[name]
    assert f"kernel k {reason}" in message_of(call(from_text(tmp_path, text)))


def test_a_file_that_is_no_whole_module_is_refused(call, tmp_path):
    kernel, module = from_c(tmp_path, ECHO), tmp_path / "k.wasm"
    module.write_bytes(module.read_bytes()[:3000])
    assert "kernel k is not valid WebAssembly" in message_of(call(kernel))
    module.write_text(ECHO)
    assert "kernel k is not a WebAssembly module" in message_of(call(kernel))


def test_the_option_is_checked(lazuli, program, tmp_path):
    main, kernel = program(CALL), from_text(tmp_path, starting(""))
    assert "takes NAME=FILE" in lazuli.fails(2, "eval", "--kernel=k", main)
    assert "does not exist" in lazuli.fails(2, "eval", "--kernel=k=absent.wasm", main)
    assert "two files for k" in lazuli.fails(2, "eval", kernel, f"--kernel=k={main}", main)
    assert "may have 16 MiB together" in lazuli.fails(69, "eval", "--kernel=k=/dev/zero", main)


def test_the_version_for_ghc_gives_the_same(lazuli, program, tmp_path):
    kernel = from_c(tmp_path, ECHO)
    main = program("""import Control.Kernel
import qualified Data.ByteString.Char8 as B
main = do
  let echo = Kernel {name = "k", memoryMiB = 16}
  print (echo, run echo ["\\955", "--"] (B.pack "\\0\\255\\n"))
  print (run echo {memoryMiB = 1} [] B.empty)
""")
    environment = lazuli.environment | {"PATH": f"{LAZULI.parent}:{lazuli.environment['PATH']}"}
    theirs = subprocess.run(["runghc", f"-i{REPOSITORY / 'ghc'}", main], cwd=tmp_path, env=environment,
                            capture_output=True, timeout=300)
    ours = lazuli.call("eval", kernel, main)
    assert theirs.stdout == ours.stdout != b""
    assert all(done.returncode == 1 and b"needs more than its 1 MiB" in done.stderr for done in (theirs, ours))


def test_a_frame_that_is_far_larger_than_its_locals_costs_more(call, tmp_path):
    """LLVM keeps the 400 products across the call."""
    products = " ".join(f"(i64.store (i32.const {i % 64 * 8}) (i64.mul (local.get 0) (i64.const {1000003 + 2 * i})))"
                        for i in range(400))
    function = f"(func $f (param i64) {products} (call $f (i64.add (local.get 0) (i64.const 1))) {products})"
    kernel = from_text(tmp_path, starting("(call $f (i64.const 7))", "(memory 1)" + function))
    assert "nested too deeply" in message_of(call(kernel))


@pytest.mark.parametrize("real, word, nan", [("f32", "i32", 0x7f800001), ("f64", "i64", 0x7ff0000000000001)])
def test_several_results_keep_the_bits_of_a_signalling_nan(call, tmp_path, real, word, nan):
    function = f"(func $f (param {real}) (result {real} {real} {real} {real}) {'(local.get 0) ' * 4})"
    count = f"{word}.reinterpret_{real} ({word}.const {nan}) {word}.eq (local.get 0) i32.add (local.set 0) "
    results = f"(call $f ({real}.reinterpret_{word} ({word}.const {nan})))"
    body = f"(local i32) {results} {count * 4} (call $exit (local.get 0))"
    assert call(from_text(tmp_path, starting(body, function))).stdout == b"4\n"


def test_paused_calls_do_not_keep_the_stack_that_they_have_left(program, tmp_path):
    """Each call takes over 20 MB of stack, comes back, and goes on for ever. Only the last one ends."""
    kernel = from_c(tmp_path, """static volatile long long seen = 1;
__attribute__((noinline)) static long long visit(int depth) {
  if (depth == 0) return seen;
  long long a = seen, b = seen, c = seen, d = seen, e = seen, f = seen, g = seen, h = seen;
  return (((((((visit(depth - 1) ^ a) * b) ^ c) * d) ^ e) * f) ^ g) * h;
}
int main(int argc, char **argv) { seen = visit(300000); while (argv[1][0] == 'F') seen = 1; }
""")
    main = program("""import Control.Kernel
import Control.Parallel.Search
main = print (parAny (\\i -> fst (run (Kernel "k" 1) [show (i == 14)] mempty) == 0) [1 .. 14 :: Int])
""")
    with subprocess.Popen([LAZULI, "eval", "--memory=100M", kernel, main], stdin=subprocess.DEVNULL,
                          stdout=subprocess.PIPE) as process:
        output = process.stdout.read()
        most_kib = os.wait4(process.pid, 0)[2].ru_maxrss
    assert output == b"True\n"
    assert most_kib < 240 << 10
