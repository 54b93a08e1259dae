"""Turns the faults of client_faults.c on and off."""

import subprocess
from contextlib import contextmanager
from pathlib import Path

from harness import Lazuli, wait_for


class Machine(Lazuli):
    """A client's, which has faults of its own."""

    def __init__(self, folder, cluster):
        folder.mkdir()
        self.folder = folder
        subprocess.run(["gcc", "-shared", "-fPIC", "-o", folder / "faults.so", Path(__file__).with_suffix(".c")],
                       check=True)
        self.variables = {"LD_PRELOAD": str(folder / "faults.so"), "FAULTS": str(folder)}
        super().__init__(LAZULI_CLUSTER=cluster, **self.variables)

    @contextmanager
    def fault(self, name):
        """Gives a function that waits until the fault has been met so many times."""
        file = self.folder / name
        file.touch()
        try:
            yield lambda times=1: wait_for(lambda: file.stat().st_size >= times, f"the fault {name}")
        finally:
            file.unlink()
