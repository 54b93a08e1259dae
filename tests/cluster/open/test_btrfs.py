"""A file system that copies on writing needs room even to overwrite."""

import os
import subprocess
from contextlib import ExitStack, contextmanager, suppress

from known_bugs import machine_lacks
from lab import system
from replica_set import replica_set


@contextmanager
def btrfs_at(folder):
    folder.mkdir(parents=True)
    image = folder.with_suffix(".image")
    try:
        system("truncate", "--size=256M", image)
        system("mkfs.btrfs", "--quiet", image)
        system("mount", "-o", "loop", image, folder)
    except subprocess.CalledProcessError as problem:
        machine_lacks(f"btrfs on a loop device: {problem}")
    try:
        yield folder
    finally:
        system("umount", "--lazy", folder)
        image.unlink()


def fill(folder):
    with (folder / "other").open("ab", buffering=0) as other:
        for power in range(24, 11, -1):
            # This writes the mapped pages out, and frees what they have replaced.
            system("sync", "--file-system", folder)
            with suppress(OSError):
                while other.write(bytes(1 << power)):
                    os.fsync(other.fileno())


def test_reading_and_deleting_work_on_two_full_btrfs_disks(tmp_path):
    with ExitStack() as stack:
        disks = [stack.enter_context(btrfs_at(tmp_path / "replicas" / f"data{number}")) for number in (0, 1)]
        replicas = stack.enter_context(replica_set(tmp_path / "replicas"))
        kept, *others = (replicas.save(f"job {number}") for number in range(4))
        for job in others:
            for disk in disks:
                fill(disk)
            replicas.ok("delete", job)
            assert replicas.ok("result", kept) == "job 0\n"
        assert [replicas.log(number).count("listens at") for number in (0, 1)] == [1, 1]
