#include "sched/members/roster.h"

#include <algorithm>
#include <random>
#include <utility>

#include "base/bytes.h"

namespace lazuli::sched {
namespace {

constexpr size_t kLifelineBase = 4;

// The bounds of the children's subtrees, which share the places after `top` equally: `end` comes last.
std::vector<size_t> split(size_t top, size_t end) {
  const size_t below = end - top - 1;
  const size_t parts = std::min(below, Roster::kFanOut);
  std::vector<size_t> bounds{top + 1};
  for (size_t part = 1; part <= parts; ++part) bounds.push_back(top + 1 + below * part / parts);
  return bounds;
}

// Offers `take` the other places of a ring until it returns false, some of them twice. Every node goes the
// same distances to both sides, so the choices are mutual. Those of the lifelines, from `least` up, come
// first, since their connections are open anyway. Then come random ones, and then all.
template <typename Take>
void go_round(size_t ring, size_t place, size_t least, size_t random_steps, const Take& take) {
  const auto take_both = [&](size_t distance) {
    return take((place + distance) % ring) && take((place + ring - distance) % ring);
  };
  for (size_t distance = 1; distance < ring; distance *= kLifelineBase) {
    if (distance >= least && !take_both(distance)) return;
  }
  std::minstd_rand random;  // NOLINT(cert-msc51-cpp): every node needs the same sequence.
  for (size_t step = 0; ring > 1 && step < random_steps; ++step) {
    if (!take_both(1 + random() % (ring - 1))) return;
  }
  for (size_t distance = 1; distance <= ring / 2 && take_both(distance);) ++distance;
}

}  // namespace

Roster::Roster(const net::Peer& root, Members members, size_t invited)
    : root_(root),
      members_(std::move(members)),
      after_root_(std::ranges::upper_bound(members_.all(), root) - members_.all().begin()),
      founders_(members_.all().size() + (std::ranges::binary_search(members_.all(), root) ? 0 : 1)),
      invited_(invited) {}

Roster Roster::decode(std::string_view bytes, Members members) {
  ByteReader in(bytes);
  Roster roster(net::Peer::read(in), std::move(members));
  roster.version_ = in.varint();
  if (const size_t invited = in.varint()) roster.invited_ = invited;
  for (size_t left = in.count(); left > 0; --left) roster.joined_.push_back(net::Peer::read(in));
  for (size_t left = in.count(); left > 0; --left) {
    const size_t place = in.varint();
    if (place == 0 || place >= roster.whole_size())
      throw Error("malformed roster: place {} cannot be absent", place);
    roster.absent_.insert(place);
  }
  roster.closure_ = {in.varint(), in.byte() != 0};
  if (roster.closure_.copy_place >= roster.size()) throw Error("malformed roster: its copy is on no node");
  roster.sown_ = {in.varint(), in.varint()};
  return roster;
}

std::string Roster::encode() const {
  ByteWriter out;
  root_.write(out);
  out.varint(version_);
  out.varint(invited_ == SIZE_MAX ? 0 : invited_);
  out.varint(joined_.size());
  for (const net::Peer& peer : joined_) peer.write(out);
  out.varint(absent_.size());
  for (const size_t place : absent_) out.varint(place);
  out.varint(closure_.copy_place);
  out.byte(closure_.is_home ? 1 : 0);
  out.varint(sown_.count);
  out.varint(sown_.tree_bytes);
  return out.take();
}

bool Roster::update(std::span<const net::Peer> members) {
  std::vector<bool> is_listed(members.size());
  std::set<size_t> absent;
  const size_t size_before = whole_size();
  for (size_t place = 0; place < size_before; ++place) {
    const auto found = std::ranges::lower_bound(members, at(place));
    if (found != members.end() && *found == at(place)) {
      is_listed[found - members.begin()] = true;
    } else if (place > 0) {
      absent.insert(place);
    }
  }
  for (size_t i = 0; i < members.size(); ++i) {
    if (!is_listed[i]) joined_.push_back(members[i]);
  }
  if (whole_size() == size_before && absent == absent_) return false;
  absent_ = std::move(absent);
  ++version_;
  return true;
}

void Roster::close(Closure closure) {
  closure_ = closure;
  ++version_;
}

bool Roster::invite(size_t places) {
  const size_t size_before = size();
  invited_ = std::max(invited_, places);
  if (size() == size_before) return false;
  ++version_;
  return true;
}

void Roster::sow(uint64_t tree_bytes) {
  invited_ = SIZE_MAX;
  sown_ = {sown_.count + 1, tree_bytes};
  ++version_;
}

const net::Peer& Roster::at(size_t place) const {
  if (place == 0) return root_;
  if (place >= founders_) return joined_.at(place - founders_);
  return members_.all()[(after_root_ + place - 1) % members_.all().size()];
}

std::optional<size_t> Roster::place_of(const net::Peer& peer) const {
  const size_t place = find(peer);
  return place < size() ? std::optional(place) : std::nullopt;
}

size_t Roster::find(const net::Peer& peer) const {
  if (peer == root_) return 0;
  const std::span<const net::Peer> members = members_.all();
  if (const auto found = std::ranges::lower_bound(members, peer); found != members.end() && *found == peer)
    return 1 + (found - members.begin() + members.size() - after_root_) % members.size();
  return founders_ + (std::ranges::find(joined_, peer) - joined_.begin());
}

std::vector<net::Peer> Roster::on_machine_of(const net::Peer& peer) const {
  const auto is_here = [&](const net::Peer& other) { return other.address.same_machine(peer.address); };
  const std::span<const net::Peer> members = members_.on_machine_of(peer);
  std::vector<net::Peer> here(members.begin(), members.end());
  if (founders_ > members_.all().size() && is_here(root_)) here.push_back(root_);
  std::ranges::copy_if(joined_, std::back_inserter(here), is_here);
  if (present() < whole_size()) {
    std::erase_if(here, [&](const net::Peer& other) {
      const size_t place = find(other);
      return place >= size() || !is_present(place);
    });
  }
  return here;
}

Roster::Subtree Roster::subtree(size_t place) const {
  Subtree found{0, founders_};
  for (size_t top = 0; top != place;) {
    const std::vector<size_t> bounds = split(top, found.end);
    const auto end = std::ranges::upper_bound(bounds, place);
    found = {std::exchange(top, *(end - 1)), *end};
  }
  return found;
}

size_t Roster::parent(size_t place) const {
  return place < founders_ ? subtree(place).parent : founders_ - 1 + (place - founders_) / kFanOut;
}

size_t Roster::present_parent(size_t place) const {
  do {
    place = parent(place);
  } while (place != 0 && !is_present(place));
  return place;
}

std::vector<size_t> Roster::children(size_t place) const {
  std::vector<size_t> places;
  if (place + 1 < founders_) {
    places = split(place, subtree(place).end);
    places.pop_back();
    std::erase_if(places, [&](size_t child) { return child >= size(); });
    return places;
  }
  const size_t first = founders_ + (place + 1 - founders_) * kFanOut;
  for (size_t child = first; child < std::min(first + kFanOut, size()); ++child) places.push_back(child);
  return places;
}

std::vector<net::Peer> Roster::lifelines(size_t place) const {
  std::vector<net::Peer> chosen;
  const auto choose = [&](size_t other) {
    if (is_present(other) && std::ranges::find(chosen, at(other)) == chosen.end())
      chosen.push_back(at(other));
  };
  const auto before = [&](size_t steps) { return (place + size() - steps) % size(); };
  for (size_t distance = 1, steps = 1; distance < size(); distance *= kLifelineBase) {
    for (steps = std::max(steps, distance); steps < size() && !is_present(before(steps));) ++steps;
    if (steps < size()) choose(before(steps++));
  }
  // The tree makes the way from the root short.
  if (place > 0) choose(parent(place));
  return chosen;
}

std::vector<net::Peer> Roster::neighbours(size_t place, bool same_machine, size_t count) const {
  const net::Peer& self = at(place);
  std::vector<net::Peer> chosen;
  const auto choose = [&](const net::Peer& peer) {
    if (chosen.size() < count && peer.address.same_machine(self.address) == same_machine &&
        std::ranges::find(chosen, peer) == chosen.end()) {
      chosen.push_back(peer);
    }
    return chosen.size() < count;
  };
  if (same_machine) {
    std::vector<net::Peer> here = on_machine_of(self);
    if (!is_present(place)) here.push_back(self);
    const size_t index = std::ranges::find(here, self) - here.begin();
    go_round(here.size(), index, 1, count, [&](size_t other) { return choose(here[other]); });
  } else {
    go_round(size(), place, members_.on_machine_of(self).size(), count,
             [&](size_t other) { return !is_present(other) || choose(at(other)); });
  }
  return chosen;
}

}  // namespace lazuli::sched
