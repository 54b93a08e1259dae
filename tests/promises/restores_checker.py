"""Holds the record of restores.py against what a restore promises. Each rule yields its violations.

An event's `key` is a thing, such as "job k7". Besides those of history.py, its `kind` may be:

    make, remove  a client set out to make or remove the thing
    read          a client read it, or used it as a credential
    list          the operator listed all things of the kind in `key`
    backup        `key` is the file
    restore       every replica was down, and was then restored from that file
    accept        `lazuli cluster accept-loss`

Restores divide the record into epochs. A command that spans a restore may have acted on either side, and is judged on
neither.
"""

import math
import sys
from collections import Counter
from functools import cache
from pathlib import Path

from history import read


class Record:
    def __init__(self, events):
        self.events = events
        self.restores = sorted(self.of("restore"), key=lambda event: event.start)
        self.starts = [-math.inf, *(event.start for event in self.restores), math.inf]
        self.backups = {event.key: event for event in self.of("backup")}
        self.changes = [(event, self.epoch_at(event.start), self.epoch_at(event.end))
                        for event in events if event.kind in ("make", "remove")]
        self.inherited = cache(self.inherit)

    def of(self, *kinds):
        """Those that succeeded."""
        return [event for event in self.events if event.kind in kinds and event.code == 0]

    def epoch_at(self, moment):
        return sum(start <= moment for start in self.starts) - 1

    def within_an_epoch(self, *kinds):
        return [event for event in self.of(*kinds) if self.epoch_at(event.start) == self.epoch_at(event.end)]

    def inherit(self, epoch):
        return self.bounds(self.backups[self.restores[epoch - 1].key]) if epoch else (set(), set())

    def bounds(self, seer):
        """The changes that it must have seen, and those that it may have."""
        epoch = self.epoch_at(seer.start)
        must, may = self.inherited(epoch)
        return (must | {(change.kind, change.key) for change, first, last in self.changes
                        if change.code == 0 and first == last == epoch and change.end < seer.start},
                may | {(change.kind, change.key) for change, first, last in self.changes
                       if first <= epoch <= last and change.start < seer.end})


def nothing_acknowledged_is_lost(record):
    for event in record.within_an_epoch("list"):
        must, may = record.bounds(event)
        yield from (f"{thing} is not listed at {event.start}" for kind, thing in must if kind == "make"
                    and thing.startswith(event.key) and ("remove", thing) not in may and thing not in event.listed)


def nothing_acknowledged_is_unreadable(record):
    for event in record.events:
        is_denied = event.code == 1 and "no result yet" not in event.message or "credential" in event.message
        if event.kind == "read" and is_denied and record.epoch_at(event.start) == record.epoch_at(event.end):
            must, may = record.bounds(event)
            if ("make", event.key) in must and ("remove", event.key) not in may:
                yield f"{event.key} cannot be read at {event.start}: {event.message}"


def nothing_removed_or_undone_is_seen(record):
    for event in record.within_an_epoch("list", "read"):
        must, may = record.bounds(event)
        seen = event.listed if event.kind == "list" else [event.key]
        yield from (f"{thing} is seen at {event.start}" for thing in seen
                    if ("remove", thing) in must or ("make", thing) not in may)


def reads_are_right(record):
    yield from (f"{event.key} reads wrongly at {event.start}" for event in record.of("read")
                if event.output_digest != event.right_digest)


def no_number_names_two_things(record):
    named = {}
    pairs = [(event.key, event.version) for event in record.of("make")]
    for thing, version in pairs + [pair for event in record.of("list") for pair in event.listed.items()]:
        if version and (first := named.setdefault((thing.split()[0], version), thing)) != thing:
            yield f"version {version} is both {first} and {thing}"


def users_wait_for_the_operator(record):
    for restore in record.restores:
        accepted = min((event.start for event in record.of("accept") if event.start > restore.start), default=math.inf)
        yield from (f"{event.words} was admitted at {event.start}" for event in record.of("make", "remove", "read")
                    if event.user and restore.start < event.start and event.end < accepted)


def no_member_dies(record):
    yield from (f"{event.member} died: {event.message}" for event in record.events if event.kind == "death")


RULES = [nothing_acknowledged_is_lost, nothing_acknowledged_is_unreadable, nothing_removed_or_undone_is_seen,
         reads_are_right, no_number_names_two_things, users_wait_for_the_operator, no_member_dies]


def summary(record):
    """How many of each kind of command succeeded."""
    return Counter(f"{event.kind} {event.key.split()[0]}" if " " in event.key else event.kind
                   for event in record.of("make", "remove", "read", "list", "backup", "restore"))


def report(path):
    """Returns the exit code."""
    record = Record(read(path))
    violations = [f"{rule.__name__}: {violation}" for rule in RULES for violation in rule(record)]
    print(*violations[:50], f"{len(violations)} violations in {dict(sorted(summary(record).items()))}", sep="\n")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(report(Path(sys.argv[1])))
