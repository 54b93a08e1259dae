"""Backups and restores in any order, under faults and load, and the rules that judge them."""

import pytest
import restores_checker as rules
from history import Event, read
from test_campaign import run_isolated


def test_a_restore_gives_the_backup_whatever_came_before(tmp_path):
    counts = rules.summary(rules.Record(read(run_isolated("restores.py", tmp_path))))
    assert all(counts[f"{kind} {thing}"] for kind in ("make", "remove", "read") for thing in ("data", "job", "user"))
    assert counts["make module"] and counts["list"], "the run tested too little"


def in_turn(*events):
    """Each has a second of its own."""
    for second, event in enumerate(events):
        event.start, event.end = second, second + 0.5
    return rules.Record(events)


def make(thing="job a", **more):
    return Event("make", key=thing, **more)


def listing(*things):
    return Event("list", key="job", listed=dict.fromkeys(things, 0))


def step(kind, key="monday"):
    return Event(kind, key=key)


@pytest.mark.parametrize("rule, events", [
    (rules.nothing_acknowledged_is_lost, [make(), step("backup"), step("restore"), listing()]),
    (rules.nothing_acknowledged_is_lost, [make(), step("backup"), step("remove", "job a"), step("restore"), listing()]),
    (rules.nothing_removed_or_undone_is_seen, [step("backup"), make(), step("restore"), listing("job a")]),
    (rules.nothing_removed_or_undone_is_seen,
     [step("backup"), step("restore"), make(), step("backup", "tuesday"), step("restore"), step("read", "job a")]),
    (rules.nothing_removed_or_undone_is_seen,
     [make(), step("remove", "job a"), step("backup"), step("restore"), listing("job a")]),
    (rules.nothing_acknowledged_is_unreadable,
     [make(), step("backup"), step("restore"), Event("read", key="job a", code=1)]),
    (rules.reads_are_right, [make(), Event("read", key="job a", right_digest="1", output_digest="2")]),
    (rules.no_number_names_two_things,
     [step("backup"), make("data 1", version=2), step("restore"), make("data 2", version=2)]),
    (rules.users_wait_for_the_operator, [step("backup"), step("restore"), make(user="ada"), step("accept")]),
    (rules.no_member_dies, [Event("death", code=-11)]),
])
def test_each_rule_fires_and_no_other(rule, events):
    record = in_turn(*events)
    assert [each for each in rules.RULES if list(each(record))] == [rule]
