"""A table's contents do not depend on how it is cut into blocks and shards, or on how its pieces travel."""

import pytest
from programs import find_programs
from test_programs import assert_prints_expected, evaluate

PROGRAMS = {program.name: program for program in find_programs()}


@pytest.mark.parametrize("setting", [{"LAZULI_TINY_TABLES": "1"}, {"LAZULI_MAIL_BYTES": "0"}], ids=["tiny", "no-mail"])
@pytest.mark.parametrize("name", ["library/table_model", "library/table_keys", "library/table_laziness",
                                  "library/table_ranks"])
def test_prints_what_ghc_prints(name, setting):
    assert_prints_expected(PROGRAMS[name], evaluate(PROGRAMS[name], **setting))
