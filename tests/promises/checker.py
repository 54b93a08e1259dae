"""Holds recorded histories against the promises of docs/promises.md, and exits with 1 if one is broken.

Each rule is a generator of (event, complaint). Rules compare only commands that did not overlap: one that began
after another had ended must agree with it.
"""

import argparse
import itertools
import json
import sys
from collections import Counter, defaultdict
from dataclasses import dataclass, replace
from pathlib import Path

from history import CLIENT, REFUSED, UNKNOWN, Event, read

# The most by which two machines' clocks may differ.
SKEW_SECONDS = 0.25
# How long after a fault has been undone its victims may still be unavailable.
RECOVERY_SECONDS = 5
REPLICAS = {"replica0", "replica1", "replica2"}
MOST_BLOCK_SENDS = 8
TRIVIAL_NAME = "mirror-2"
TELLING_COUNTERS = ("repairs", "restarts", "rollbacks", "snapshots",
                    "regions", "trees_sent", "findings_read", "thunks_copied", "abandoned_copies",
                    "loans_taken_back", "standstills", "table_shards_lent", "spilled_bytes")
# For the store and for memory. A fault excuses these standstills, and no other.
WAITS_THAT_END = ("needs input from the store", "is set aside")
SUBMITTING = ("submit", "run", "resume")
ENDS = ("saved", "failed", "cancelled", "deleted")
READING = ("result", "run", "watch")
EXIT_CODES = {kind: {0, 1, REFUSED} for kind in ("result", "status", "cancel", "delete", "watch", "get", "hold",
                                                 "release")} | {
    "submit": {0, REFUSED, UNKNOWN}, "run": {0, 1, REFUSED, UNKNOWN}, "push": {0, REFUSED, UNKNOWN},
    "resume": {0, 1, REFUSED, UNKNOWN}, "jobs": {0, REFUSED}, "put": {0, REFUSED}, "data": {0, REFUSED}}
# What `result`, `status` and the others mean by exit code 1. Any other message is the job's own error.
MESSAGES = {"there is no job": "absent", "has been deleted": "deleted", "was deleted": "deleted",
            "was cancelled": "cancelled", "has no result yet": "unfinished"}


@dataclass(frozen=True)
class Violation:
    rule: str
    complaint: str
    event: Event

    def __str__(self):
        event = self.event
        return (f"{self.rule}: {self.complaint}: {event.kind} at {event.start:.2f} of {event.key or event.member} "
                f"{event.task} {event.job[:12]}, exit {event.code}: {event.error or event.message}")


def gap(first, second):
    return 0 if first.host == second.host else SKEW_SECONDS


def before(first, second):
    return first.end + gap(first, second) < second.start


def overlap(first, second):
    return not before(first, second) and not before(second, first)


def within(inner, outer):
    return outer.start + gap(inner, outer) < inner.start and inner.end + gap(inner, outer) < outer.end


def is_cut(ends, troubles):
    """Whether a link between two of them was."""
    return any(set(link) <= set(ends) for trouble in troubles for link in trouble.links)


def plain(state):
    return "unfinished" if state in ("queued", "running", "held") else state


def state_shown(event):
    """What a command about one job said of it, if anything."""
    if event.code == 0:
        return "saved" if event.kind in READING else plain(event.state)
    if event.code == 1:
        otherwise = "failed" if event.kind in READING else ""
        state = next((state for words, state in MESSAGES.items() if words in event.message), otherwise)
        # A deleted job's key is forgotten. The rules still demand that somebody deleted it.
        return "deleted" if state == "absent" and event.words[-1:] == [event.key] else state
    return ""


class Story:
    """All that was done with one key, and every state that anyone was shown."""

    def __init__(self, events, listings):
        self.events = events
        self.first = events[0]
        self.acknowledgements = self.succeeded("submit", "resume")
        self.ids = {event.job for event in self.acknowledgements}
        self.sightings = [(event, state) for event in events if (state := state_shown(event))]
        self.sightings += [(listing, plain(listing.listed.get(job, "unlisted")))
                           for listing in listings if listing.user == self.first.user for job in self.ids]

    def succeeded(self, *kinds):
        return [event for event in self.events if event.kind in kinds and event.code == 0]

    def asked(self, kind, sighting):
        """Whether such a command, even one that failed, may have taken effect before the sighting ended."""
        return any(event.kind == kind and not before(sighting, event) for event in self.events)

    def shown(self, *states):
        return [event for event, state in self.sightings if state in states]

    def after(self, events):
        """The sightings that began after one of the events, and that no deletion can explain."""
        first = min(events, key=lambda event: event.end, default=None)
        return [(event, state) for event, state in self.sightings if first and before(first, event)
                and not (state in ("deleted", "unlisted") and self.asked("delete", event))]


class Record:
    def __init__(self, events):
        self.events = sorted(events, key=lambda event: event.start)
        self.commands = self.of(*EXIT_CODES)
        self.listings = [event for event in self.of("jobs") if event.code == 0]
        self.troubles = [replace(event, end=event.end + RECOVERY_SECONDS) for event in self.of("fault", "cut")]
        by_key = defaultdict(list)
        for event in self.commands:
            if event.key:
                by_key[event.key].append(event)
        self.stories = [Story(events, self.listings) for events in by_key.values()]

    def of(self, *kinds):
        return [event for event in self.events if event.kind in kinds]

    def troubles_near(self, event):
        return [trouble for trouble in self.troubles if overlap(event, trouble)]

    def submissions_without_a_majority(self):
        absences = self.of("away")
        return [event for event in self.of(*SUBMITTING)
                if len({away.member for away in absences if within(event, away)}) >= 2]


def right_answer(record):
    for story in record.stories:
        right_digest, right_error = story.first.right_digest, story.first.right_error
        for event in story.succeeded(*READING):
            if event.output_digest != (event.right_file_digest or right_digest):
                yield event, f"a wrong result of {event.output_bytes} bytes, {event.output_start!r}"
        for event in story.shown("saved") if right_error else []:
            yield event, f"{story.first.key} is saved, but must fail"
        for event in story.shown("failed"):
            if not right_error:
                yield event, f"{story.first.key} failed, but must not"
            elif event.key and right_error not in (event.error or event.message):
                yield event, f"the error must be '{right_error}'"


def no_partial_result(record):
    for event in record.of("result", "run"):
        if event.code != 0 and event.output_bytes:
            yield event, f"printed {event.output_bytes} bytes"


def preview_is_a_prefix(record):
    """That one which exits with 0 is whole, and of a saved result, is checked as for `result`."""
    for event in record.of("watch"):
        if event.output_digest != event.right_start_digest:
            yield event, f"a wrong preview of {event.output_bytes} bytes, {event.output_start!r}"
        if event.output_bytes and "preview" not in event.message:
            yield event, "it was not marked as a preview"


def get_gives_what_was_sent(record):
    for event in record.of("get"):
        if event.code == 0 and (missing := set(event.right_files) - set(event.files)):
            yield event, f"{len(missing)} files are missing or changed"
        if event.code == 1 and state_shown(event) not in ("absent", "deleted") and not event.module:
            yield event, "it failed"


def acknowledged_job_is_never_denied(record):
    for story in record.stories:
        for event, state in story.after(story.succeeded(*SUBMITTING)):
            if state in ("absent", "unlisted", "deleted"):
                yield event, f"{story.first.key} is {state}"


def outcome_is_never_lost(record):
    for story in record.stories:
        for outcome in ("saved", "failed"):
            for event, state in story.after(story.shown(outcome)):
                if state != outcome:
                    yield event, f"{story.first.key} was {outcome}, and is {state}"


def one_key_names_one_job(record):
    owners = {}
    for story in record.stories:
        for event in story.acknowledgements:
            if event.job != story.acknowledgements[0].job:
                yield event, "the key has a second job"
            if owners.setdefault(event.job, event.key) != event.key:
                yield event, "the job has a second key"


def refused_job_never_runs(record):
    """Every unknown outcome has been repeated by the end, so a job that nobody was told of is a refused one."""
    told = {job for story in record.stories for job in story.ids} | {event.job for event in record.of("errand")}
    seen = {job: event for event in record.listings for job in event.listed}
    seen |= {event.job: event for event in record.of("started")}
    for job in sorted(seen.keys() - told):
        yield seen[job], f"job {job} exists, and was never acknowledged"


def refusal_without_a_majority(record):
    """The outcome may be unknown only if the client may have lost the last replica too, before it could refuse."""
    for event in record.submissions_without_a_majority():
        losses = [loss for loss in record.of("cut", "away") if overlap(event, loss)]
        last = REPLICAS - {away.member for away in record.of("away") if within(event, away)}
        is_lost = not last or is_cut({CLIENT, *last}, losses) or any(loss.member in last for loss in losses)
        if event.code != REFUSED and not (event.code == UNKNOWN and is_lost):
            yield event, "two replicas were away throughout"


def two_replicas_suffice(record):
    """A submission must succeed if two replicas were spared, and they and the client reached each other."""
    for event in record.of(*SUBMITTING):
        if event.code in (REFUSED, UNKNOWN) and "deleted" not in event.message:
            near = record.troubles_near(event)
            spared = REPLICAS - {name for trouble in near for name in trouble.member.split()}
            if any(not is_cut({CLIENT, *pair}, near) for pair in itertools.combinations(spared, 2)):
                yield event, f"no fault was upon {sorted(spared)}"


def no_repair_without_a_fault(record):
    """A crowded machine can break a link by itself, which `peers_lost` shows. A job that is held starts again."""
    first_fault = min(record.of("fault"), key=lambda fault: fault.start, default=None)
    held = {event.key for event in record.of("hold")}
    for event in [event for event in record.of("status") if event.key not in held]:
        if (not first_fault or before(event, first_fault)) and not event.counters.get("peers_lost"):
            for counter, most in (("repairs", 0), ("restarts", 0), ("rollbacks", 0), ("duplicate_evaluations", 0),
                                  ("standstills", 0), ("max_block_sends", MOST_BLOCK_SENDS)):
                if event.counters.get(counter, 0) > most:
                    yield event, f"{counter} is {event.counters[counter]}"


def users_are_kept_apart(record):
    for event in record.of("trespass"):
        if event.code not in (1, REFUSED) or event.output_bytes:
            yield event, f"{event.user} was not turned away from {event.words}"
    owners = {job: story.first.user for story in record.stories for job in story.ids}
    for listing in record.listings:
        if strangers := {owners.get(job, listing.user) for job in listing.listed} - {listing.user}:
            yield listing, f"{listing.user} was shown the jobs of {sorted(strangers)}"


def cancellation_holds(record):
    for story in record.stories:
        for event in story.shown("cancelled"):
            if not story.asked("cancel", event):
                yield event, f"nobody cancelled {story.first.key}"
        for event, state in story.after(story.succeeded("cancel") + story.shown("cancelled")):
            if state == "unfinished":
                yield event, f"{story.first.key} was cancelled, and goes on"


def holding_lasts_until_release(record):
    """One client holds and releases a job, so those commands do not overlap. One that failed leaves it open."""
    for story in record.stories:
        changes = [event for event in story.events if event.kind in ("hold", "release")]
        for event in story.succeeded("status"):
            last = [change for change in changes if not before(event, change)][-1:]
            if plain(event.state) != "unfinished" or last and (last[0].code != 0 or overlap(last[0], event)):
                continue
            if (event.state == "held") != (bool(last) and last[0].kind == "hold"):
                yield event, f"{story.first.key} is {event.state}"


def deletion_holds(record):
    for story in record.stories:
        for event, state in story.after(story.succeeded("delete") + story.shown("deleted")):
            yield event, f"{story.first.key} was deleted, and is {state}"


def pushed_version_is_never_lost(record):
    """Each push has new text, so it must get a version of its own, higher than any before it."""
    pushes = [event for event in record.of("push") if event.code == 0]
    for first, second in itertools.permutations(pushes, 2):
        is_out_of_order = second.version == first.version or before(first, second) and second.version < first.version
        if first.module == second.module and is_out_of_order:
            yield second, f"version {second.version} follows {first.version}"
    for event in record.of("get"):
        if event.module and event.code == 1:
            yield event, f"{event.module} is denied"


def stored_data_is_never_lost(record):
    """Each `put` has new bytes. That a job reads the right ones is checked by its answer."""
    puts = [event for event in record.of("put") if event.code == 0]
    for first, second in itertools.combinations(puts, 2):
        if first.data == second.data and before(first, second) and second.version <= first.version:
            yield second, f"version {second.version} follows {first.version}"
    deletions = {(event.data, event.version): event for event in record.of("data") if event.version}
    for listing in [event for event in record.of("data") if event.code == 0 and not event.version]:
        for put in [put for put in puts if put.data == listing.data and before(put, listing)]:
            deletion = deletions.get((put.data, put.version))
            if put.version not in listing.versions and (not deletion or before(listing, deletion)):
                yield listing, f"{put.data}={put.version} is missing"
            if put.version in listing.versions and deletion and deletion.code == 0 and before(deletion, listing):
                yield listing, f"{put.data}={put.version} was deleted, and is back"


def snapshot_can_be_resumed(record):
    """Only jobs that showed a snapshot are resumed. One may have ended by itself just as it was cancelled."""
    ended = {job for story in record.stories if story.shown("saved", "failed") for job in story.ids}
    for event in record.of("resume"):
        if event.code == 1 and event.words[-1] not in ended:
            yield event, f"job {event.words[-1]} had a snapshot"


def commands_end_as_documented(record):
    for event in record.commands:
        if event.code is None:
            yield event, "it hung"
        elif event.code not in EXIT_CODES[event.kind] and state_shown(event) != "deleted":
            yield event, "an exit code that it must not give"


def progress_after_healing(record):
    for story in record.stories:
        may_exist = any(event.code != REFUSED for event in story.events)
        if may_exist and not any(event.healed for event in story.shown(*ENDS)):
            yield story.events[-1], "the job did not end"
    for event in record.commands:
        if event.healed and event.code in (REFUSED, UNKNOWN) and "deleted" not in event.message:
            yield event, "the cluster is whole, but unavailable"


def no_wait_is_forgotten(record):
    for event in record.of("stood"):
        if not record.troubles_near(event):
            yield event, "a job stood still with no fault"
        elif not any(words in event.message for words in WAITS_THAT_END):
            yield event, "a job stood still"


def no_process_dies_unless_killed(record):
    for event in record.of("death"):
        yield event, "it died"


RULES = [right_answer, no_partial_result, preview_is_a_prefix, get_gives_what_was_sent,
         acknowledged_job_is_never_denied, outcome_is_never_lost, one_key_names_one_job, refused_job_never_runs,
         refusal_without_a_majority, two_replicas_suffice, no_repair_without_a_fault, users_are_kept_apart,
         cancellation_holds, holding_lasts_until_release, deletion_holds, pushed_version_is_never_lost,
         stored_data_is_never_lost, snapshot_can_be_resumed, commands_end_as_documented, progress_after_healing,
         no_wait_is_forgotten, no_process_dies_unless_killed]


def violations(record):
    return [Violation(rule.__name__, complaint, event) for rule in RULES for event, complaint in rule(record)]


def summary(record):
    """How much the history put to the test."""
    last = [event for event in record.of("status") if event.healed and event.code == 0]
    return {
        "commands": len(record.commands),
        "faults": len(record.of("fault")),
        "acknowledged": sum(bool(story.ids) for story in record.stories),
        "refused": sum(event.code == REFUSED for event in record.of(*SUBMITTING)),
        "unknown": sum(event.code == UNKNOWN for event in record.of(*SUBMITTING)),
        "without_a_majority": len(record.submissions_without_a_majority()),
        "trespasses": len(record.of("trespass")),
        "results_read": sum(event.code == 0 for event in record.of(*READING)),
        "not_trivial": len({event.job for event in record.of("submit") if event.job and event.task != TRIVIAL_NAME}),
        "rows_read": sum(event.code == 0 and ":" in event.key for event in record.of("result")),
        "fed": sum(event.code == 0 and event.task.startswith("fed-") for event in record.of("result")),
        "previews": sum(event.output_bytes > 0 for event in record.of("watch")),
        **{f"{kind}s": sum(event.code == 0 for event in record.of(kind)) for kind in ("get", "put", "resume", "hold")},
        **{f"with_{counter}": len({event.job for event in last if event.counters.get(counter)})
           for counter in TELLING_COUNTERS},
        **Counter(event.state for event in last),
    }


def report(*paths):
    """Prints the first violations of each rule, and the summary. Returns the exit code."""
    record = Record(read(*paths))
    found = violations(record)
    for _, group in itertools.groupby(found, lambda violation: violation.rule):
        print(*itertools.islice(group, 10), sep="\n")
    print(json.dumps(summary(record) | {"violations": len(found)}))
    return 1 if found or not record.stories else 0


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("histories", type=Path, nargs="+", help="and the members' logs, named *.log")
    sys.exit(report(*parser.parse_args().histories))
