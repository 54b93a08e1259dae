"""The checker accepts a sound history, and names each kind of violation when one is put in."""

from dataclasses import replace

import pytest
from checker import RULES, Record, violations
from history import Event, read

NO_JOB = "lazuli: there is no job A"
DELETED = "lazuli: job A has been deleted"
CANCELLED = "lazuli: job A was cancelled"
UNFINISHED = "lazuli: job A is running, and has no result yet"
FOR_STORE = "main waits for a task that needs input from the store"


def at(start, kind, **fields):
    return Event(kind, start, start + 1, **{"host": "one", "user": "u"} | fields)


def about(key, start, kind, **fields):
    """Job `f` must fail, and every other must print what has the digest `right`."""
    outcome = {"right_error": "<<loop>>"} if key == "f" else {"right_digest": "right"}
    return at(start, kind, **{"key": key, "job": key.upper()} | outcome | fields)


def away(member, start, end):
    return Event("away", start, end, host="one", member=member)


def cut(start, *links):
    return at(start, "cut", links=[link.split() for link in links])


READ = {"output_digest": "right", "output_bytes": 5}
PREVIEW = {"output_digest": "start", "right_start_digest": "start", "output_bytes": 2, "message": "This is a preview."}
WHOLE_PREVIEW = PREVIEW | READ | {"right_start_digest": "right"}
SOUND = [
    about("a", 0, "submit"),
    about("a", 2, "status", state="running"),
    about("a", 10, "result", **READ),
    about("a", 12, "cancel"),
    about("c", 0, "submit"),
    about("c", 10, "cancel"),
    about("d", 0, "submit"),
    about("d", 2, "result", **READ),
    about("d", 10, "delete"),
    about("f", 0, "submit"),
    about("f", 10, "result", code=1, message="lazuli: <<loop>>"),
    at(14, "push", version=1),
    at(0, "put", version=1),
    at(2, "put", version=2),
    at(10, "data", version=1),
    Event("fault", 20, 55, host="one", member="replica0 node1 replica1"),
    away("replica0", 20, 30),
    away("replica1", 22, 40),
    about("r", 24, "submit", code=69, job=""),
    about("u", 21, "submit", code=75, job=""),
    at(50, "started", job="U"),
    about("u", 90, "submit", healed=True),
    about("u", 92, "result", healed=True, **READ),
    about("a", 92, "status", healed=True, state="saved"),
    about("c", 92, "result", healed=True, code=1, message=CANCELLED),
    about("d", 92, "status", healed=True, code=1, message=DELETED),
    about("f", 92, "status", healed=True, state="failed", error="<<loop>>"),
    at(95, "jobs", healed=True, listed={"A": "saved", "C": "cancelled", "F": "failed", "U": "saved"}),
]

HARMLESS = {
    "nothing more": [],
    "held, and then released": [about("a", 3.5, "hold"), about("a", 5, "status", state="held"),
                                about("a", 6.5, "release"), about("a", 8, "status", state="queued")],
    "a denial during the submission": [about("a", 0.5, "status", code=1, message=NO_JOB)],
    "unfinished during the first read": [about("a", 10.5, "result", code=1, message=UNFINISHED)],
    "clocks that differ": [about("a", 11.1, "status", state="running", host="two")],
    "unavailable during faults": [about("a", 50, "result", code=69), about("a", 52, "submit", code=69)],
    "acknowledged with one replica away": [about("a", 32, "submit")],
    "unknown when the last replica goes": [about("a", 24, "submit", code=75), away("replica2", 24.5, 26)],
    "a result that beats a cancellation": [about("u", 60, "cancel"), about("u", 62, "status", state="cancelled")],
    "a cancellation that seemed to fail": [about("u", 60, "cancel", code=69),
                                           about("u", 62, "status", state="cancelled")],
    "unknown when the last replica is cut off": [about("a", 24, "submit", code=75), cut(24, "replica2 client")],
    "refused while links are cut": [about("a", 70, "submit", code=69), cut(69, "client replica0", "replica1 replica2")],
    "a wait for the store during a fault": [at(30, "stood", message=FOR_STORE)],
    "a repair after a fault": [about("a", 70, "status", state="saved", counters={"repairs": 1})],
    "a repair after a lost link": [about("a", 4, "status", state="running", counters={"repairs": 1, "peers_lost": 1})],
    "a trespasser who is turned away": [at(50, "trespass", code=69), at(50, "trespass", code=1)],
    "a deleted job's key": [about("d", 50, "status", words=["d"], code=1, message=NO_JOB)],
    "a preview that breaks off": [about("a", 4, "watch", code=69, **PREVIEW)],
    "the same version of another module": [at(50, "push", version=1, module="Other")],
    "more files than were sent": [about("a", 50, "get", right_files=["x"], files=["x", "y"])],
    "data that is being deleted": [at(10.5, "data", versions=[2]), at(10.5, "data", versions=[1, 2])],
    "the version of a put that failed": [at(50, "data", versions=[2, 3])],
    "no resuming of a saved job": [at(50, "resume", words=["A"], code=1)],
    "another user's list": [at(50, "jobs", user="v")],
}

BROKEN = {
    "running while held": ("holding_lasts_until_release", about("a", 0.5, "hold")),
    "held by nobody": ("holding_lasts_until_release", about("a", 6, "status", state="held")),
    "wrong bytes": ("right_answer", about("a", 50, "result", output_digest="wrong")),
    "wrong bytes from run": ("right_answer", about("a", 50, "run", output_digest="wrong")),
    "a result from a failing program": ("right_answer", about("f", 2, "status", state="saved")),
    "a failure of a good program": ("right_answer", about("a", 4, "result", code=1, message="lazuli: <<loop>>")),
    "another error": ("right_answer", about("f", 50, "status", state="failed", error="out of memory")),
    "given up": ("right_answer", about("u", 60, "status", state="failed", error="the job was given up")),
    "half a result": ("no_partial_result", about("a", 50, "result", code=69, output_bytes=2)),
    "a wrong preview": ("preview_is_a_prefix", about("a", 4, "watch", code=69, **PREVIEW | {"output_digest": "no"})),
    "an unmarked preview": ("preview_is_a_prefix", about("a", 4, "watch", code=69, **PREVIEW | {"message": ""})),
    "half a preview, and exit 0": ("right_answer", about("a", 50, "watch", **PREVIEW)),
    "exit 0 before it is saved": ("outcome_is_never_lost", about("a", 0.5, "watch", **WHOLE_PREVIEW)),
    "a changed input": ("get_gives_what_was_sent", about("a", 50, "get", right_files=["x"], files=["y"])),
    "a lost input": ("get_gives_what_was_sent", about("a", 50, "get", code=1, message="lazuli: no such chunk")),
    "a lost version": ("pushed_version_is_never_lost", at(50, "get", code=1, module="M=1")),
    "no such job": ("acknowledged_job_is_never_denied", about("a", 4, "status", code=1, message=NO_JOB)),
    "no such key": ("acknowledged_job_is_never_denied", about("a", 4, "status", words=["a"], code=1, message=NO_JOB)),
    "missing from the list": ("acknowledged_job_is_never_denied", at(4, "jobs", listed={"A": "running"})),
    "deleted by nobody": ("acknowledged_job_is_never_denied", about("a", 4, "result", code=1, message=DELETED)),
    "saved, then running": ("outcome_is_never_lost", about("a", 50, "result", code=1, message=UNFINISHED)),
    "saved, then cancelled": ("outcome_is_never_lost", about("a", 50, "status", state="cancelled")),
    "failed, then queued": ("outcome_is_never_lost", about("f", 50, "status", state="queued")),
    "two jobs for a key": ("one_key_names_one_job", about("a", 50, "submit", job="B")),
    "two keys for a job": ("one_key_names_one_job", about("r", 50, "submit", job="A")),
    "a refused job is listed": ("refused_job_never_runs", at(50, "jobs", user="v", listed={"R": "queued"})),
    "a refused job is run": ("refused_job_never_runs", at(50, "started", job="R")),
    "acknowledged by a minority": ("refusal_without_a_majority", about("a", 24, "submit")),
    "not told of the refusal": ("refusal_without_a_majority", about("a", 24, "submit", code=75)),
    "refused for no reason": ("two_replicas_suffice", about("a", 70, "submit", code=69)),
    "a repair for no reason": ("no_repair_without_a_fault",
                               about("a", 4, "status", state="running", counters={"repairs": 1})),
    "a lost wake-up": ("no_wait_is_forgotten", at(30, "stood", message="main waits for a value that is there")),
    "a long wait with no fault": ("no_wait_is_forgotten", at(70, "stood", message=FOR_STORE)),
    "a standstill for no reason": ("no_repair_without_a_fault",
                                   about("a", 4, "status", state="running", counters={"standstills": 1})),
    "a trespasser who is served": ("users_are_kept_apart", at(50, "trespass")),
    "a stranger's job in a list": ("users_are_kept_apart", at(50, "jobs", user="v", listed={"A": "saved"})),
    "cancelled by nobody": ("cancellation_holds", about("a", 4, "status", state="cancelled")),
    "cancelled, then running": ("cancellation_holds", about("c", 50, "status", state="running")),
    "deleted, then back": ("deletion_holds", about("d", 50, "result", **READ)),
    "a version given twice": ("pushed_version_is_never_lost", at(50, "push", version=1)),
    "a version given twice at once": ("pushed_version_is_never_lost", at(14.5, "push", version=1)),
    "lost data": ("stored_data_is_never_lost", at(50, "data", versions=[])),
    "deleted data that is back": ("stored_data_is_never_lost", at(50, "data", versions=[1, 2])),
    "a number of data given twice": ("stored_data_is_never_lost", at(50, "put", version=2)),
    "a lost snapshot": ("snapshot_can_be_resumed", at(50, "resume", words=["C"], code=1)),
    "a hang": ("commands_end_as_documented", about("a", 50, "status", code=None)),
    "a client's crash": ("commands_end_as_documented", about("a", 50, "result", code=-11)),
    "a job that never ends": ("progress_after_healing", about("z", 99, "submit")),
    "an outcome that stays unknown": ("progress_after_healing", about("z", 50, "submit", code=75, job="")),
    "refused when whole": ("progress_after_healing", about("r", 99, "submit", code=69, job="", healed=True)),
    "a member's crash": ("no_process_dies_unless_killed", at(50, "death", member="node0", code=-6)),
}


def rules_broken(events):
    return {violation.rule for violation in violations(Record(events))}


@pytest.mark.parametrize("name", HARMLESS)
def test_accepts(name):
    assert rules_broken(SOUND + HARMLESS[name]) == set()


@pytest.mark.parametrize("name", BROKEN)
def test_catches(name):
    rule, event = BROKEN[name]
    assert rule in rules_broken([*SOUND, event])


def test_a_stale_answer_from_another_machine_is_caught_beyond_the_clocks_error():
    stale = about("a", 11.5, "status", state="running")
    assert rules_broken([*SOUND, replace(stale, host="two")]) == {"outcome_is_never_lost"}


def test_one_lost_replica_excuses_no_refusal():
    refusal = [at(70, "fault", member="replica2 node0 node1"), about("a", 70, "submit", code=69)]
    assert rules_broken(SOUND + refusal) == {"two_replicas_suffice"}


@pytest.mark.parametrize("links", [["node0 replica0", "node0 replica1"], ["replica0 client", "replica0 replica1"]])
def test_a_cut_that_spares_two_replicas_excuses_no_refusal(links):
    assert rules_broken([*SOUND, cut(69, *links), about("a", 70, "submit", code=69)]) == {"two_replicas_suffice"}


def test_a_cut_that_spares_the_last_replica_excuses_no_unknown_outcome():
    unknown = [cut(24, "replica0 client", "replica1 replica2"), about("a", 24, "submit", code=75)]
    assert rules_broken(SOUND + unknown) == {"refusal_without_a_majority"}


def test_a_standstill_is_timed_by_its_log(tmp_path):
    log = tmp_path / "node0.log"
    log.write_text(f"1970-01-01T00:01:20.500000Z node0 warning: the job stands still: {FOR_STORE}\n")
    assert [(event.start, event.end, event.message) for event in read(log)] == [(70.5, 80.5, FOR_STORE)]


def test_a_workers_crash_is_a_death(tmp_path):
    log = tmp_path / "node0.log"
    log.write_text("warning: the worker of job 1f was ended by signal 9\n")
    assert rules_broken(SOUND + read(log)) == set()
    log.write_text("warning: the worker of job 1f crashed with signal 11\n")
    assert rules_broken(SOUND + read(log)) == {"no_process_dies_unless_killed"}


def test_every_rule_is_shown_to_fire():
    assert {rule for rule, _ in BROKEN.values()} == {rule.__name__ for rule in RULES}
