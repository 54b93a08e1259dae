"""The web page, in a real browser."""

import http.client
import os
import shutil
import socket
from contextlib import ExitStack, closing
from urllib.parse import urlsplit

import pytest
from harness import ENDLESS, TIMEOUT_SECONDS, wait_for
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

MARKUP = "\"><img src=x onerror=alert(1)>&amp;</pre><b>"
SEARCH = """import Control.Parallel.Search
import System.Environment
import System.IO
{-# NOINLINE spin #-}
spin :: Int -> Int
spin n = if n < 0 then n else spin (n `mod` 1000 + 1)
main = do
  [text] <- getArgs
  hPutStrLn stderr text
  print (minimiseShowing (const text) id (== 7) (\\n -> if n == 0 then [7, 1] else [spin n]) 0)
"""


@pytest.fixture
def serve():
    """serve(cluster, *options) starts a dashboard, and returns its address."""
    def start(cluster, *options):
        server = stack.enter_context(cluster.start("dashboard", *options))
        stack.callback(server.kill)
        return server.stdout.readline().decode().strip()

    with ExitStack() as stack:
        yield start


@pytest.fixture
def browser(tmp_path):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in ["headless", "disable-gpu", "disable-quic", "no-first-run", "disable-background-networking",
                 "disable-component-update", "disable-sync", "disable-dev-shm-usage", "no-proxy-server",
                 "host-resolver-rules=MAP * ~NOTFOUND , EXCLUDE 127.0.0.1", f"user-data-dir={tmp_path}/browser",
                 *["no-sandbox"] * (os.geteuid() == 0)]:
        options.add_argument(f"--{flag}")
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver


def texts(browser, selector):
    """In one step, since the page renews itself."""
    return browser.execute_script("return [...document.querySelectorAll(arguments[0])].map(e => e.textContent)",
                                  selector)


def fetch(address, path, method="GET"):
    with closing(http.client.HTTPConnection(urlsplit(address).netloc, timeout=TIMEOUT_SECONDS)) as connection:
        connection.request(method, path)
        reply = connection.getresponse()
        return reply.status, reply.read().decode()


def test_the_pages_show_jobs_and_keep_their_words_as_text(make_cluster, program, serve, browser, tmp_path):
    cluster = make_cluster(2)
    search = cluster.submit("--time-limit=120", "--label", MARKUP, "--id", MARKUP, program(SEARCH), "--", MARKUP)
    (tmp_path / "rows").write_text("1\nx\n3\n")
    sweep = cluster.submit("--each", tmp_path / "rows", "--time-limit=120",
                           program("import System.Environment\nmain = getArgs >>= print . (+ 1) . read . head\n"))
    cluster.ok("status", "--wait", sweep)
    wait_for(lambda: cluster.status(search)["progress"]["best"] and "Main.spin" in cluster.ok("profile", search),
             "a solution and a profile")
    browser.get(serve(cluster))
    cells = texts(browser, "td")
    assert {MARKUP, "node0", "node1", "2 of 3 rows saved, 1 failed"} <= set(cells)
    assert texts(browser, "img, b") == []

    assert texts(browser, ".running") == ["running"]
    cluster.ok("cancel", search)
    wait_for(lambda: texts(browser, ".cancelled") == ["cancelled"], "the page to renew itself")

    browser.execute_script("document.querySelector(arguments[0]).click()", f"a[href$='{search}']")
    fields = wait_for(lambda: dict(zip(texts(browser, "dt"), texts(browser, "dd"))), "the job's page")
    assert (fields["id"], fields["label"], fields["best"]) == (search, MARKUP, MARKUP)
    assert texts(browser, "pre") == [MARKUP + "\n"] and "Main.spin" in texts(browser, "td")
    assert texts(browser, ".timeline rect") != [] and texts(browser, "img, b") == []

    for name, shown in [(f"{sweep}:2", "no parse"), (MARKUP, search), ("<b>", "<b>")]:
        browser.find_element("name", "name").send_keys(name + "\n")
        wait_for(lambda: browser.title == f"{name} - Lazuli" and shown in "".join(texts(browser, "main")), name)
    assert browser.get_log("browser") == []


def test_a_user_sees_only_their_own_jobs(make_cluster, program, serve, tmp_path):
    cluster = make_cluster(1)
    ada, bob = (f"--cluster={tmp_path}/{name}.toml" for name in ("ada", "bob"))
    for name in ("ada", "bob"):
        cluster.ok("user", "add", name, "--output", tmp_path / f"{name}.toml")
    job = cluster.submit(ada, "--time-limit=120", "--label=secret", *ENDLESS)
    cluster.wait_until_running(job)

    def pages(address):
        return [fetch(address, urlsplit(address).path + page)[1] for page in ("", f"job?name={job}")]

    adas, bobs = serve(cluster, ada), serve(cluster, bob)
    assert all("secret" in page and "Main.hs" in page for page in pages(adas))
    assert not any("secret" in page or "Main.hs" in page for page in pages(bobs))
    assert "<td>ada</td>" in pages(bobs)[0] and job[:16] not in pages(bobs)[0]
    cluster.ok("user", "revoke", "ada")
    wait_for(lambda: not any("secret" in page for page in pages(adas)), "the revocation to hold")


def test_nothing_is_served_without_the_token(cluster, serve):
    address, other = serve(cluster), serve(cluster)
    root = urlsplit(address).path
    assert address.startswith("http://127.0.0.1:") and fetch(address, root)[0] == 200
    for path in ["/", "/page.css", "/job?name=a", root[:-2] + "/", urlsplit(other).path, root + "../etc/passwd"]:
        assert fetch(address, path)[0] == 403, path
    assert fetch(address, root + "other")[0] == 404 and fetch(address, root, "POST")[0] == 405


def test_a_port_in_use_is_an_error(cluster):
    with socket.create_server(("127.0.0.1", 0)) as taken:
        assert "in use" in cluster.fails(1, "dashboard", "--port", taken.getsockname()[1])
