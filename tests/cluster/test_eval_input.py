"""`eval` reads every byte of its input once, in any mix with attached files."""

import resource

import pytest
from harness import TIMEOUT_SECONDS

MATCH = """
import qualified Data.ByteString.Char8 as B
import System.Environment
import System.IO

main = do
  [path] <- getArgs
  keys <- map read . lines <$> readFile path
  go keys 0 0
  where
    go :: [Int] -> Int -> Int -> IO ()
    go keys count total = do
      ended <- isEOF
      if ended then print (count, total) else case keys of
        key : rest -> do
          Just (n, _) <- B.readInt <$> B.getLine
          (go rest $! count + 1) $! total + key * n
"""


def test_a_file_is_read_between_iseof_and_getline_at_the_end_of_a_piece(lazuli, program, tmp_path):
    numbers = range(1000001, 1020001)
    text = "".join(f"{number}\n" for number in numbers)
    keys = tmp_path / "keys.txt"
    keys.write_text(text)
    answer = lazuli.ok("eval", "--file", keys, program(MATCH), "--", keys, input=text.encode())
    assert answer == f"({len(numbers)},{sum(number * number for number in numbers)})\n"


@pytest.mark.parametrize("command", [["eval"], ["run", "--nodes=1"]])
def test_more_files_can_be_attached_than_can_be_open(lazuli, program, tmp_path, command):
    paths = [tmp_path / str(number) for number in range(400)]
    for number, path in enumerate(paths):
        path.write_text(str(number))
    source = program("import System.Environment\nmain = getArgs >>= mapM readFile >>= print . sum . map read\n")
    with lazuli.start(*command, *(f"--file={path}" for path in paths), source, "--", *paths,
                      preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))) as run:
        output, message = run.communicate(timeout=TIMEOUT_SECONDS)
    assert output == f"{sum(range(400))}\n".encode(), message
