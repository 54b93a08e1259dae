"""Input, output and arguments as text and as bytes, with GHC's results."""

import subprocess

import pytest
from programs import LAZULI

PREAMBLE = "import qualified Data.ByteString.Char8 as B\nimport Data.Char\nimport System.Environment\n"


@pytest.fixture
def evaluate(tmp_path):
    def run(main, *arguments, input=b"", options=()):
        (tmp_path / "Main.hs").write_text(f"{PREAMBLE}main = {main}\n")
        done = subprocess.run([LAZULI, "eval", "--memory=64M", *options, tmp_path / "Main.hs", "--", *arguments],
                              input=input, capture_output=True, timeout=120)
        return done.returncode, (done.stdout + done.stderr).decode(errors="replace")
    return run


def test_input_stays_bytes_after_a_line_of_text(evaluate):
    main = "do {n <- readLn; c <- getChar; a <- B.getLine; b <- getLine; r <- B.getContents; print (n+0, c, a, b, r)}"
    data = b"2\n\xc3\xa9caf\xe9\n\xce\xbb\n\xff"
    assert evaluate(main, input=data) == (0, '(2,\'\\233\',"caf\\233","\\955","\\255")\n')


def test_a_large_input_after_a_line_of_text_fits(evaluate):
    assert evaluate("getLine >> B.getContents >>= print . B.length", input=b"x\n" * 3_000_001) == (0, "6000000\n")


def test_characters_and_lines_may_straddle_the_pieces_of_the_input(evaluate):
    text = "a" + "\u20ac" * 50_000
    main = "do { a <- getLine; b <- B.getLine; c <- getLine; print (length a, last a, B.length b, length c) }"
    assert evaluate(main, input=f"{text}\n{text}\n{text}".encode()) == (0, "(50001,'\\8364',150001,50001)\n")


@pytest.mark.parametrize("function, start", [
    ("B.map toLower", "an abcan"), ("B.filter (/= 'n')", "A AbcA A"), ("B.reverse", "cbA nAcb"), ("B.sort", " " * 8)])
def test_a_bytestring_is_transformed_without_a_list_of_it(evaluate, function, start):
    assert evaluate(f"B.getContents >>= B.putStr . B.take 8 . {function}", input=b"An Abc" * 1_000_000) == (0, start)


@pytest.mark.parametrize("main", ["getContents >>= print", "getLine >>= print", "getChar >>= print"])
def test_a_surrogate_is_not_read(evaluate, main):
    assert evaluate(main, input=b"\xed\x9f\xbf")[0] == 0
    code, text = evaluate(main, input=b"\xed\xa0\x80")
    assert (code, "not valid UTF-8" in text) == (1, True), text


@pytest.mark.parametrize("main", ['putStrLn "\\xD800"', "putChar '\\xDFFF'"])
def test_a_surrogate_is_not_written(evaluate, main):
    code, text = evaluate(main)
    assert (code, "invalid character" in text) == (1, True), text


def test_an_argument_may_hold_any_bytes(evaluate):
    assert evaluate('getArgs >>= print . ("\\xD800" :)', b"caf\xe9", b"\xed\xa0\x80\xc3\xa9") == (
        0, '["\\55296","caf\\56553","\\56557\\56480\\56448\\233"]\n')


def test_an_attached_files_name_may_hold_any_bytes(evaluate, tmp_path):
    path = bytes(tmp_path) + b"/caf\xe9 \xc3\xa9"
    with open(path, "w") as file:
        file.write("hello")
    assert evaluate("getArgs >>= readFile . head >>= putStr", path, options=["--file", path]) == (0, "hello")
