"""Instances are chosen as GHC chooses them."""

import subprocess

from known_bugs import known_bug
from programs import LAZULI
from stage import PROGRAMS


@known_bug("user-63", "a local binding waits for the given of the match around it")
def test_user_63_a_let_under_a_match_takes_the_general_instance():
    done = subprocess.run([LAZULI, "eval", PROGRAMS / "IncoherentLet.hs"], input=b"", capture_output=True, timeout=120)
    assert done.stdout == b'["gen","gengen","gengen","gengen","gengen"]\n'
