"""The files that `main` writes, as parts of its result."""

import json
import os
import subprocess
from pathlib import Path

import pytest
from harness import REPOSITORY, wait_for

WRITER = r"""import qualified Data.ByteString as B
import qualified Data.ByteString.Builder as Builder
import qualified Data.Text as T
import qualified Data.Text.IO as T
import Control.Monad
import System.IO
import Text.Printf
main = do
  putStrLn "start"
  writeFile "best.txt" "first" >> writeFile "./best.txt" "λ" >> appendFile "best.txt" "x"
  B.writeFile "deep//er/bytes" (B.pack (concat (replicate 5000 [0 .. 255])))
  T.appendFile "text" (T.pack "é") >> writeFile "empty" ""
  left <- openFile "left" WriteMode
  withFile "right" AppendMode $ \right -> forM_ [1 .. 300000 :: Int] $ \n ->
    hPrintf left "%d\n" n >> Builder.hPutBuilder right (Builder.intDec (-n))
  getLine >>= putStrLn >> B.putStr (B.pack [255, 255, 115, 255])
"""
OUTPUT = b"start\nread\n\xff\xffs\xff"
FILES = {"best.txt": "λx".encode(), "deep/er/bytes": bytes(range(256)) * 5000, "empty": b"",
         "left": "".join(f"{n}\n" for n in range(1, 300001)).encode(),
         "right": "".join(f"-{n}" for n in range(1, 300001)).encode(), "text": "é".encode()}


def files_in(folder):
    return {str(path.relative_to(folder)): path.read_bytes() for path in Path(folder).rglob("*") if path.is_file()}


@pytest.mark.parametrize("verb", ["eval", "run"])
def test_files_replace_those_in_out(cluster, program, verb, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    program("old", "out/left")
    program("other", "out/deep/other")
    done = cluster.call(verb, program(WRITER), input=b"read\n")
    assert (done.returncode, done.stdout) == (0, OUTPUT), done.stderr
    assert files_in("out") == FILES | {"deep/other": b"other"}


def test_every_writer_gives_ghcs_files(lazuli, tmp_path):
    source = REPOSITORY / "tests/cluster/programs/EveryWriter.hs"
    (tmp_path / "ghc").mkdir()
    subprocess.run(["runghc", source], cwd=tmp_path / "ghc", check=True)
    lazuli.ok("eval", "--output-dir", tmp_path / "out", source)
    assert len(files_in(tmp_path / "ghc")) == 8 and files_in(tmp_path / "out") == files_in(tmp_path / "ghc")


def test_a_saved_jobs_files_are_listed_printed_and_fetched(cluster, program, tmp_path):
    job = cluster.submit(program(WRITER), input=b"read\n")
    listed = json.loads(cluster.ok("result", "--wait", "--files", "--json", job))
    assert listed == [{"path": path, "size_bytes": len(data)} for path, data in FILES.items()]
    assert cluster.status(job)["file_bytes"] == sum(map(len, FILES.values()))
    assert {path: cluster.call("result", job, "--file", f"./{path}").stdout for path in FILES} == FILES
    assert "wrote no file" in cluster.fails(1, "result", job, "--file", "deep")
    assert cluster.call("result", job, "--output-dir", tmp_path / "new/er").stdout == OUTPUT
    assert files_in(tmp_path / "new/er") == FILES
    assert cluster.call("watch", job).stdout == OUTPUT


@pytest.mark.parametrize("action, message", [
    ('writeFile "../x" ""', "no `..`"),
    ('writeFile "/tmp/x" ""', "must be relative"),
    ('writeFile "big/x" ""', '"big" is a file'),
    ('writeFile "a/b" "" >> writeFile "a" ""', 'the folder of "a/b"'),
    ('writeFile "./given" ""', "is attached"),
    ('readFile "big" >>= putStr', "is not attached"),
    ('openFile "x" WriteMode >> appendFile "x" ""', "already open"),
    ('withFile "x" WriteMode pure >>= \\h -> openFile "x" WriteMode >> hPutStr h "late"', "closed"),
    ('writeFile "x" (error "midway")', "midway"),
])
@pytest.mark.parametrize("verb", ["eval", "run"])
def test_a_job_that_fails_leaves_no_files(cluster, program, verb, action, message, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    program("", "given")
    main = program(f'import System.IO\nmain = writeFile "big" (show [1 .. 400000]) >> ({action}) >> print 1')
    assert message in cluster.fails(1, verb, "--file", "given", main)
    assert not Path("out").exists()


def test_no_file_is_written_through_a_link(cluster, program, tmp_path):
    elsewhere = program("mine", "elsewhere/b").parent
    (tmp_path / "out").mkdir()
    (tmp_path / "out/a").symlink_to(elsewhere)
    (tmp_path / "out/b").symlink_to(elsewhere / "b")
    words = ["run", "--output-dir", tmp_path / "out"]
    done = cluster.call(*words, program('main = writeFile "0" "" >> writeFile "a/b" "theirs" >> print 1'))
    assert (done.returncode, done.stdout) == (1, b"1\n") and b"is a file or a link" in done.stderr
    assert not (tmp_path / "out/0").exists()
    cluster.ok(*words, program('main = writeFile "b" "theirs"'))
    assert (tmp_path / "out/b").read_text() == "theirs" and files_in(elsewhere) == {"b": b"mine"}


def test_each_row_of_a_sweep_has_a_folder(cluster, program, tmp_path):
    main = program('import System.Environment\nmain = getArgs >>= \\[n] -> writeFile "f" (show [1 .. read n :: Int])')
    done = cluster.call("run", "--each", program("2\nbad\n300000\n", "rows"), "--output-dir", tmp_path / "out", main)
    assert done.returncode == 1
    assert files_in(tmp_path / "out") == {"1/f": b"[1,2]", "3/f": str(list(range(1, 300001))).replace(" ", "").encode()}


def test_a_compressed_result_is_stored_data_like_any_other(cluster, program):
    job = cluster.submit(program("main = mapM_ print [1 .. 500000]"))
    text = cluster.ok("result", "--wait", job)
    cluster.ok("put", "counted", "--job", job)
    assert cluster.ok("run", "--data", "counted", program('main = readFile "counted" >>= putStr')) == text


def test_a_resumed_job_keeps_the_files_that_it_had_begun(make_cluster, program, tmp_path):
    cluster = make_cluster(2)
    main = program("""import Data.List (foldl')
import System.IO
main = withFile "f" WriteMode $ \\h -> do
  mapM_ (hPrint h) [1 .. 500000]
  putStr (replicate 2000000 'x')
  hPrint h (foldl' (\\a i -> (a * 31 + i) `rem` 1000003) 0 [1 .. 10 ^ 9 :: Int] `div` 1000003)
""")
    first = cluster.submit("--snapshot-every=0.3", main)
    wait_for(lambda: cluster.status(first)["stats"].get("snapshots", 0) > 1, "two snapshots")
    cluster.ok("cancel", first)
    second = cluster.ok("resume", first).strip()
    cluster.ok("delete", first)
    assert len(cluster.ok("result", "--wait", second, "--output-dir", tmp_path / "out")) == 2000000
    assert files_in(tmp_path / "out") == {"f": "".join(f"{n}\n" for n in [*range(1, 500001), 0]).encode()}


@pytest.mark.parametrize("verb", ["eval", "run"])
def test_a_path_may_have_any_bytes(cluster, program, verb, tmp_path):
    names = [os.fsdecode(name) for name in (b"caf\xe9", b"\xff\xffs\xff/\x01\xff", "λ".encode())]
    source = program("import System.Environment\nmain = getArgs >>= mapM_ (\\name -> writeFile name (show name))\n")
    cluster.ok(verb, "--output-dir", tmp_path / "out", source, "--", *names)
    assert files_in(tmp_path / "out").keys() == set(names)
    assert (tmp_path / "out" / names[0]).read_text() == '"caf\\56553"'
    nul = program('main = writeFile "a\\0\\1" ""\n')
    assert "not the name of a file" in cluster.fails(1, verb, "--output-dir", tmp_path / "out", nul)
    lone = program('main = writeFile "a\\xd800" ""\n')
    assert "stands for no byte" in cluster.fails(1, verb, "--output-dir", tmp_path / "out", lone)


@pytest.mark.parametrize("handle", ["pure stdin", 'openFile "text" ReadMode'])
def test_an_encoding_cannot_change_under_contents_that_are_taken(lazuli, program, handle, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    text = program("café", "text").read_bytes()

    def words(encoding):
        return ["eval", "--file", "text", program(f"import System.IO\nmain = do\n  h <- {handle}\n"
                f"  text <- hGetContents h\n  hSetEncoding h {encoding}\n  print (length text)\n")]
    assert lazuli.ok(*words("utf8"), input=text) == "4\n"
    assert "cannot change after hGetContents" in lazuli.fails(1, *words("char8"), input=text)
