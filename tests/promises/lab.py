"""A cluster whose members each have a network namespace and a disk of their own, started as the manual says.

It must be made inside ISOLATE, whose namespaces hold every link, mount and process, and vanish with them. The
caller's namespace has the bridge, and is where the clients are.
"""

import itertools
import os
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from harness import Lazuli, signal_workers, wait_for
from history import CLIENT, Event
from programs import LAZULI

ISOLATE = ["unshare", "--user", "--map-root-user", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"]
CLIENT_HOST = "10.0.0.1"
PORT = 7400
DISK_BYTES = 4 << 30
FILTER = "add table ip cuts; add chain ip cuts in { type filter hook input priority 0; }"


def system(*words):
    path = f"{os.environ['PATH']}:/usr/sbin:/sbin"
    subprocess.run([str(word) for word in words], check=True, env=os.environ | {"PATH": path})


def namespace_of(pid):
    return os.readlink(f"/proc/{pid}/ns/net")


class Member:
    """A machine with one replica or node. Starting, killing, pausing and resuming do nothing if already done.
    They apply to its children too, since a replica's compiler writes to the disk."""

    def __init__(self, lab, name, host, words, is_in_memory=True):
        self.lab, self.name, self.host = lab, name, host
        self.is_replica = words[0] == "replica"
        self.disk = lab.folder / "disks" / name
        self.data = self.disk / "data"
        self.log_path = lab.folder / f"{name}.log"
        self.words = [*words, "--name", name, "--data", self.data, "--listen", f"{host}:{PORT}"]
        self.process = None
        self.away_since = None
        self.disk.mkdir(parents=True)
        self.is_in_memory = is_in_memory
        if is_in_memory:
            system("mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", name, self.disk)
        self.holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
        self.enter = ["nsenter", f"--net=/proc/{self.holder.pid}/ns/net"]
        self.plug_in()

    def plug_in(self):
        wait_for(lambda: namespace_of(self.holder.pid) != namespace_of("self"), "a namespace")
        system("ip", "link", "add", self.name, "type", "veth", "peer", "name", "eth0", "netns", self.holder.pid)
        system("ip", "link", "set", self.name, "master", "switch", "up")
        system(*self.enter, "ip", "address", "add", f"{self.host}/24", "dev", "eth0")
        for link in ("lo", "eth0"):
            system(*self.enter, "ip", "link", "set", link, "up")
        system(*self.enter, "nft", FILTER)

    def log(self):
        return self.log_path.read_text(errors="replace")

    def is_up(self):
        """Records a death that nobody caused."""
        if self.process and self.process.poll() is not None:
            now = time.time()
            self.lab.history.add(Event("death", now, now, member=self.name, code=self.process.returncode,
                                       message=self.log()[-600:]))
            self.process = None
        return self.process is not None

    def start(self):
        if not self.is_up():
            self.come_back()
            with self.log_path.open("a") as log:
                self.process = subprocess.Popen(
                    [*self.enter, LAZULI.resolve(), *self.words], env=self.lab.operator.environment,
                    cwd=self.lab.folder, stdin=subprocess.DEVNULL, stdout=log, stderr=log, process_group=0)

    def kill(self):
        if self.is_up():
            os.killpg(self.process.pid, signal.SIGKILL)
            self.process.wait()
            self.process = None
            self.go_away()

    def drain(self):
        if self.is_up():
            self.resume()
            self.process.terminate()
            if self.process.wait(timeout=60) == 0:
                self.process = None

    def pause(self):
        if self.is_up() and not self.away_since:
            os.killpg(self.process.pid, signal.SIGSTOP)
            os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            self.signal_workers(signal.SIGSTOP)
            self.go_away()

    def resume(self):
        if self.is_up():
            self.come_back()
            self.signal_workers(signal.SIGCONT)
            os.killpg(self.process.pid, signal.SIGCONT)

    def signal_workers(self, number):
        """Returns how many there were."""
        return signal_workers(self.process.pid, number) if self.is_up() and not self.is_replica else 0

    def go_away(self):
        self.away_since = self.away_since or time.time()

    def come_back(self):
        if self.away_since and self.is_replica:
            self.lab.history.add(Event("away", self.away_since, time.time(), member=self.name))
        self.away_since = None

    def fill_disk(self):
        """Shrinks the disk to what is in use. The owner is stopped meanwhile, so that this does not grow."""
        was_away = self.away_since
        self.pause()
        wait_for(self.shrink_disk, "the disk to shrink")
        if not was_away:
            self.resume()

    def shrink_disk(self):
        """Fails if a write was still under way."""
        usage = os.statvfs(self.disk)
        with suppress(subprocess.CalledProcessError):
            self.resize_disk((usage.f_blocks - usage.f_bfree + 1) * usage.f_frsize)
            return True
        return False

    def resize_disk(self, size_bytes=DISK_BYTES):
        if self.is_in_memory:
            system("mount", "--options-mode=ignore", "-o", f"remount,size={size_bytes}", self.disk)

    def files(self):
        return sorted(path for path in self.data.rglob("*") if path.is_file())


class Lab:
    def __init__(self, folder: Path, nodes, threads, node_memory, history, own_disks=False):
        """A node spills, and keeps its partners' snapshots, only with `own_disks`. Those cannot be filled."""
        self.folder, self.history = folder, history
        # Parts of snapshots then go both to the replicas and to the folder.
        self.operator = Lazuli(LAZULI_CLUSTER=folder, LAZULI_SMALL_PART_BYTES=2000)
        self.snapshots = folder / "snapshots"
        self.snapshots.mkdir()
        system("mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "snapshots", self.snapshots)
        self.cut_since = None
        self.cut_links = set()
        system("ip", "link", "add", "switch", "type", "bridge")
        system("ip", "address", "add", f"{CLIENT_HOST}/24", "dev", "switch")
        system("ip", "link", "set", "switch", "up")
        system("nft", FILTER)
        self.replicas = [Member(self, f"replica{index}", f"10.0.0.{10 + index}", ["replica"]) for index in range(3)]
        shared = [] if own_disks else ["--snapshots", self.snapshots]
        node_words = ["node", "--single", "--node-memory", node_memory, *shared, "--threads"]
        self.nodes = [Member(self, f"node{index}", f"10.0.0.{20 + index}", [*node_words, count], not own_disks)
                      for index, count in zip(range(nodes), itertools.cycle(threads))]
        self.members = self.replicas + self.nodes
        self.entrances = {member.host: member.enter for member in self.members} | {CLIENT_HOST: []}
        self.operator.ok("cluster", "init", folder, "--replicas",
                         ",".join(f"{replica.host}:{PORT}" for replica in self.replicas))

    def cut(self, sources, targets, verdict="drop"):
        """Stops what the first hosts send to the second, and not the reverse."""
        self.cut_since = self.cut_since or time.time()
        names = {member.host: member.name for member in self.members} | {CLIENT_HOST: CLIENT}
        self.cut_links |= {(names[source], names[target]) for source, target in itertools.product(sources, targets)
                           if source != target}
        for target in targets:
            if others := ",".join(source for source in sources if source != target):
                system(*self.entrances[target], "nft", f"add rule ip cuts in ip saddr {{ {others} }} {verdict}")

    def mend_links(self):
        for enter in self.entrances.values():
            system(*enter, "nft", "flush chain ip cuts in")
        if self.cut_since:
            self.history.add(Event("cut", self.cut_since, time.time(), links=sorted(self.cut_links)))
        self.cut_since = None
        self.cut_links = set()

    def is_whole(self):
        """Whether every node has joined, and every replica has merged since it last started."""
        joined = self.operator.node_names()
        return joined == sorted(node.name for node in self.nodes) and all(map(has_merged, self.replicas))

    def snapshot_files(self):
        folders = [self.snapshots, *(node.data / "snapshots" for node in self.nodes)]
        return sorted(path for folder in folders for path in folder.glob("*/*/*"))

    def add_user(self, name):
        path = self.folder / f"{name}.toml"
        self.operator.ok("user", "add", name, "--output", path)
        return path


def has_merged(replica):
    """In its latest life."""
    return "merged from both peers" in replica.log().rpartition("listens at")[2]
