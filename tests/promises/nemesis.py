"""Seeded faults for a Lab. Each is a generator that does its damage, yields its victims, and then undoes it.

Faults overlap, and are limited only by the manual's one assumption: one replica at a time has lost data and not
yet merged from both peers.
"""

import itertools
import random
import re
import shutil
import signal
import time
from contextlib import ExitStack, contextmanager

from history import Event
from lab import CLIENT_HOST

MERGED = "merged from both peers"
# Shorter than failure detection, about as long, and longer.
HOLD_SECONDS = (0.2, 0.6, 1.2, 1.8, 2.6)
REST_CHANCE = 0.25
# The nodes may have no job for a while.
WORKER_PATIENCE_SECONDS = 2


def hosts(members):
    return [member.host for member in members]


def flip_bit(path, chance, first_byte=0):
    size = path.stat().st_size
    if size > first_byte:
        with path.open("r+b") as file:
            file.seek(offset := chance.randrange(first_byte, size))
            byte = file.read(1)[0]
            file.seek(offset)
            file.write(bytes([byte ^ 1 << chance.randrange(8)]))


class Nemesis:
    def __init__(self, lab, chance, submit_one, rest, take_back):
        """`submit_one` records one submission, so that at least that one meets each loss of the majority. `rest`
        returns once all that the clients have begun has ended. `take_back` is Trespasser.take_back."""
        self.take_back = take_back
        self.lab, self.chance, self.submit_one, self.rest = lab, chance, submit_one, rest
        self.loser = None  # The last replica to lose data.
        self.merges_before_loss = 0
        self.damage_is_latent = False  # A flipped bit may lie unnoticed after a merge.

    def some(self, members, most):
        return self.chance.sample(members, self.chance.randint(1, most))

    def crash(self, victims):
        for member in victims:
            member.kill()
        yield victims
        for member in victims:
            member.start()

    def freeze(self, victims):
        for member in victims:
            member.pause()
        yield victims
        for member in victims:
            member.resume()

    def kill_a_node(self):
        yield from self.crash(self.some(self.lab.nodes, 1))

    def kill_some(self):
        yield from self.crash(self.some(self.lab.members, 4))

    def kill_everything(self):
        yield from self.crash(self.lab.members)

    def kill_silently(self):
        """Its peers get no reset, as when the power fails."""
        victims = self.some(self.lab.members, 2)
        self.lab.cut(hosts(victims), self.lab.entrances)
        yield from self.crash(victims)

    def kill_workers(self):
        """Those of the first node that is seen to have any. The node lives on."""
        nodes = self.chance.sample(self.lab.nodes, len(self.lab.nodes))
        deadline = time.monotonic() + WORKER_PATIENCE_SECONDS
        for node in itertools.cycle(nodes):
            if (count := node.signal_workers(signal.SIGKILL)) or time.monotonic() > deadline:
                break
            time.sleep(0.005)
        yield [node] if count else []

    def drain_a_node(self):
        node = self.chance.choice(self.lab.nodes)
        node.drain()
        yield [node]
        node.start()

    def pause_a_node(self):
        yield from self.freeze(self.some(self.lab.nodes, 1))

    def pause_some(self):
        yield from self.freeze(self.some(self.lab.members, 3))

    def isolate(self, victims):
        self.lab.cut(hosts(victims), self.lab.entrances)
        self.lab.cut(self.lab.entrances, hosts(victims))
        start = time.time()
        yield victims
        for member in victims:
            self.lab.history.add(Event("away", start, time.time(), member=member.name))

    def lose_replicas(self, count, ways):
        with contextmanager(self.chance.choice(ways))(self.chance.sample(self.lab.replicas, count)) as victims:
            self.submit_one()
            yield victims

    def lose_a_replica(self):
        yield from self.lose_replicas(1, [self.crash, self.freeze])

    def lose_the_majority(self):
        yield from self.lose_replicas(2, [self.crash, self.freeze])

    def cut_off_the_majority(self):
        yield from self.lose_replicas(2, [self.isolate])

    def partition(self):
        side = self.some(self.lab.members, len(self.lab.members) // 2)
        inside = hosts(side) + [CLIENT_HOST] * self.chance.randint(0, 1)
        outside = [host for host in self.lab.entrances if host not in inside]
        self.lab.cut(inside, outside)
        self.lab.cut(outside, inside)
        yield side

    def cut_one_way(self):
        victims = self.some(self.lab.members, 2)
        self.lab.cut(*self.chance.sample([hosts(victims), list(self.lab.entrances)], 2))
        yield victims

    def cut_between_nodes(self):
        """They still reach the replicas, so none leaves the cluster."""
        victims = self.some(self.lab.nodes, 2)
        self.lab.cut(hosts(victims), hosts(self.chance.sample(self.lab.nodes, 2)))
        yield victims

    def reset_connections(self):
        victims = self.some(self.lab.members, 3)
        self.lab.cut(self.lab.entrances, hosts(victims), "meta l4proto tcp numgen random mod 8 0 reject with tcp reset")
        yield victims

    def fill_disks(self):
        victims = self.some(self.lab.replicas, 2) + self.some(self.lab.nodes, 2)
        for member in victims:
            member.fill_disk()
        yield victims
        for member in victims:
            member.resize_disk()

    def backup_of(self, member):
        return self.lab.folder / "backups" / member.name

    def back_up(self, member):
        """Copies what a crash would leave."""
        member.pause()
        shutil.rmtree(self.backup_of(member), ignore_errors=True)
        shutil.copytree(member.data, self.backup_of(member))
        member.resume()

    def replace_disk(self, member, old):
        member.resize_disk()
        shutil.rmtree(member.data, ignore_errors=True)
        if old:
            shutil.copytree(self.backup_of(member), member.data)

    def stop_a_replica_that_may_lose_data(self):
        if not self.loser or not self.damage_is_latent and self.loser.log().count(MERGED) > self.merges_before_loss:
            self.loser = self.chance.choice(self.lab.replicas)
        self.loser.kill()
        self.merges_before_loss = self.loser.log().count(MERGED)
        return self.loser

    def lose_a_disk(self, old):
        """Half the time another replica is down, so that the loser is needed for a majority."""
        loser = self.stop_a_replica_that_may_lose_data()
        self.replace_disk(loser, old)
        self.damage_is_latent = False
        absent = [self.chance.choice([other for other in self.lab.replicas if other is not loser])]
        with contextmanager(self.crash)(absent * self.chance.randint(0, 1)) as victims:
            loser.start()
            yield [loser, *victims]

    def old_disk(self):
        yield from self.lose_a_disk(old=True)

    def empty_disk(self):
        yield from self.lose_a_disk(old=False)

    def forget_a_revocation(self):
        """One replica misses it, one that has it goes back to an old disk, and the third is down."""
        loser = self.stop_a_replica_that_may_lose_data()
        loser.start()
        behind, absent = self.chance.sample([other for other in self.lab.replicas if other is not loser], 2)
        with self.take_back() as revoke:
            self.back_up(loser)
            behind.kill()
            revoke()
            absent.kill()
            loser.kill()
            self.merges_before_loss = loser.log().count(MERGED)
            self.replace_disk(loser, old=True)
            loser.start()
            behind.start()
        yield self.lab.replicas

    def revoke_beside_a_full_disk(self):
        victim = self.chance.choice(self.lab.replicas)
        with self.take_back() as revoke:
            victim.fill_disk()
            revoke()
        yield [victim]
        victim.resize_disk()

    def flip_bits_in_a_replica(self):
        """The first 100 bytes are spared: they hold the format's version, and another version must not start."""
        loser = self.stop_a_replica_that_may_lose_data()
        self.damage_is_latent = True
        for path in loser.files():
            for _ in range(10 if path.name.startswith("store.db") else 1):
                flip_bit(path, self.chance, first_byte=100)
        loser.start()
        yield [loser]

    def damage_a_nodes_disk(self):
        node = self.chance.choice(self.lab.nodes)
        node.kill()
        if self.chance.random() < 0.3:
            self.replace_disk(node, old=False)
        for path in node.files():
            flip_bit(path, self.chance)
        node.start()
        yield [node]

    def damage_snapshots(self):
        """Just when they are needed."""
        with contextmanager(self.crash)(self.lab.nodes) as victims:
            # How many files there are depends on timing, and must not shift the later choices.
            chance = random.Random(self.chance.random())
            for path in self.lab.snapshot_files():
                if (draw := chance.random()) < 0.1:
                    path.unlink()
                elif draw < 0.3:
                    flip_bit(path, chance)
            yield victims

    def deck(self):
        """Every fault once, in a random order."""
        faults = [self.kill_a_node, self.kill_some, self.kill_everything, self.kill_silently, self.drain_a_node,
                  self.pause_a_node, self.pause_some, self.lose_the_majority, self.partition, self.cut_one_way,
                  self.cut_between_nodes, self.reset_connections, self.fill_disks, self.old_disk, self.empty_disk,
                  self.flip_bits_in_a_replica, self.damage_a_nodes_disk, self.lose_a_replica,
                  self.cut_off_the_majority, self.forget_a_revocation, self.revoke_beside_a_full_disk,
                  self.kill_workers, self.damage_snapshots]
        return self.chance.sample(faults, len(faults))

    def strike(self, faults):
        events = []
        with ExitStack() as stack:
            stack.callback(self.lab.mend_links)
            for fault in faults:
                start = time.time()
                victims = stack.enter_context(contextmanager(fault)())
                events.append(Event("fault", start, message=fault.__name__,
                                    member=" ".join(member.name for member in victims)))
                time.sleep(self.chance.choice(HOLD_SECONDS))
        for member in self.lab.members:
            member.start()
        for event in events:
            event.end = time.time()
            self.lab.history.add(event)

    def run(self, decks, pattern):
        for _ in range(decks):
            for replica in self.lab.replicas:
                if replica is not self.loser:
                    self.back_up(replica)
            deck = [fault for fault in self.deck() if re.search(pattern, fault.__name__)]
            while deck:
                time.sleep(self.chance.uniform(0.2, 1.5))
                count = self.chance.choice([1, 1, 2, 3])
                # Workers go first, while there are any.
                self.strike(sorted(deck[:count], key=lambda fault: fault != self.kill_workers))
                del deck[:count]
                if self.chance.random() < REST_CHANCE:
                    self.rest()
