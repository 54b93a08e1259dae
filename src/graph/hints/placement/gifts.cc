#include "graph/hints/placement/gifts.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>
#include <utility>
#include <vector>

#include "graph/hints/copies/grown_names.h"
#include "graph/names/varying.h"
#include "machine/spill/bales.h"
#include "policy/spreading.h"

namespace lazuli::graph {
namespace {

constexpr size_t kEstimateSteps = 256;
constexpr int kMostThunkDepth = 3;
constexpr int64_t kSearchedObjects = 8192;

bool can_be_husk(Value input) {
  return machine::Cutter::can_take(input) && input.kind() == Kind::Constructor && !is_far(input.header()) &&
         input.header().unmarked() != machine::kBig;
}

}  // namespace

// What other nodes know of is probably shared with other parts, unless it is like the top.
bool Gifts::stays(Value object, Header top) {
  const Header header = object.header();
  if (header.unmarked() == top) return has_mark(header, Mark::Named) && whole_of(object) != object;
  if (is_far(header) || is_varying(object, header)) return true;
  if (const Origin origin = Origins::may_have(header) ? regions_.origins().find(object) : Origin{})
    return origin.piece == piece::kRoot || !origin.region->is_own();
  return !is_leaf(object) && tables_.directory.find(object) != kNoEntry;
}

size_t Gifts::give(Value spark, Value sibling, PeerId to, size_t most_bytes) {
  // A bale could keep garbage alive, without its holds.
  if (census_.is_open() || tables_.links.is_suspected(to)) return 0;
  Value husk;
  size_t heaviest_bytes = 0;
  for (const Value input : inputs_.of(spark, sibling)) {
    size_t steps = kEstimateSteps;
    if (const size_t bytes = can_be_husk(input) ? estimate_.bytes_behind(input, steps) : 0;
        bytes > heaviest_bytes)
      std::tie(husk, heaviest_bytes) = std::pair(input, bytes);
  }
  if (heaviest_bytes == 0) return 0;
  const Header top = husk.header().unmarked();
  std::vector<Value> roots{husk};
  std::vector<Value*> fields;
  for (Value& field : husk.pointers()) {
    const Value part = follow(field);
    if (!part.is_evaluated() || is_leaf(part) || !machine::Cutter::can_take(part) || stays(part, top))
      continue;
    roots.push_back(part);
    fields.push_back(&field);
  }
  if (fields.empty()) return 0;
  // A thunk that has grown from a copy would lose its name. So it moves only if it is cheap, and far from
  // that.
  const GrownNames grown(tables_, copying_.thunks, {}, kSearchedObjects);
  const bool is_grown = std::ranges::any_of(roots, [&](Value root) { return grown.has_met(root); });
  const auto is_exit = [&](Value object) {
    if (object.is_evaluated() || (!is_grown && grown.is_whole())) return stays(object, top);
    return is_grown || stays(object, top) ||
           !copying_.costs.verdict(tables_.code.of(object.header()).number).is_cheap;
  };
  if (!cutter_) cutter_.emplace();
  const std::optional<machine::Cutting> cutting = cutter_->cut(tables_.heap, roots, most_bytes, is_exit);
  if (!cutting) spdlog::debug("a gift of about {} bytes is too large, or has no small cut", heaviest_bytes);
  if (!cutting) return 0;
  const std::vector<Value> placeholders = send(*cutting, to);
  wholes_[tables_.directory.address(tables_.directory.name(husk))] = {tables_.heap, placeholders.front()};
  for (size_t i = 0; i < fields.size(); ++i) tables_.heap.write(*fields[i], placeholders[1 + i]);
  if (!cutting->thunks.empty()) cutting->replace_thunks(tables_.machine, placeholders.back());
  redirect(spark);
  spdlog::debug("a gift for {}: {} bytes, {} thunks, {} exits", tables_.links.peer(to).address.str(),
                cutting->bytes, cutting->thunks.size(), cutting->tag.pointers().size() - 1);
  ++tables_.counters.gifts;
  tables_.counters.given_bytes += cutting->bytes;
  return cutting->bytes;
}

// The item is the count of the entries, the address and the offset of each, and a packet with the tag.
std::vector<Value> Gifts::send(const machine::Cutting& cutting, PeerId to) {
  std::vector<Value> placeholders;
  ByteWriter head;
  head.varint(cutting.offsets.size());
  for (const Value recipe : tables_.machine.bales().add(cutting.tag, cutting.offsets)) {
    Placeholder& record = tables_.placeholders.make({.source = to, .role = Placeholder::Role::Loan},
                                                    tables_.routes.from_recipe(recipe));
    record.address = tables_.directory.address(tables_.directory.add(record.remote));
    tables_.placeholders.set_hold(record, to, record.address);
    head.varint(record.address.slot);
    head.varint(cutting.offsets[placeholders.size()]);
    placeholders.push_back(record.remote);
  }
  // Opening a bale changes its tag, so no tag has a name.
  const std::span<Value> exits = cutting.tag.pointers().subspan(1);
  for (Value& exit : exits) tables_.heap.write(exit, whole_of(exit));
  const Value tag = machine::make_tag(tables_.heap, cutting.tag.pointer(0), exits);
  const Packer::Result packet =
      packer_.pack({.reader = to, .budget_bytes = kFirstPacketBytes, .is_deposit = true}, {&tag, 1});
  ByteWriter& out = tables_.links.add(to, Item::Gift);
  out.raw(head.view());
  out.varint(packet.number);
  out.raw(packet.bytes);
  return placeholders;
}

Value Gifts::whole_of(Value value) const {
  const Entry entry = value.is_evaluated() ? tables_.directory.find(value) : kNoEntry;
  const auto whole = entry == kNoEntry ? wholes_.end() : wholes_.find(tables_.directory.address(entry));
  return whole == wholes_.end() ? value : whole->second.get();
}

// A strategy wraps one thunk in another.
void Gifts::redirect(Value spark, int depth) {
  if (wholes_.empty() || depth == kMostThunkDepth || spark.is_evaluated() || spark.kind() != Kind::Thunk)
    return;
  for (Value& variable : spark.pointers()) {
    const Value value = follow(variable);
    const Value whole = whole_of(value);
    whole == value ? redirect(value, depth + 1) : tables_.heap.write(variable, whole);
  }
}

void Gifts::step() {
  const uint64_t collections = tables_.heap.statistics().major_collections;
  if (std::exchange(collections_, collections) == collections) return;
  absl::erase_if(wholes_, [&](const auto& whole) { return tables_.directory.find(whole.first) == kNoEntry; });
}

// The table would keep a cycle of garbage through the taker.
void Gifts::shed() {
  cutter_.reset();
  wholes_.clear();
}

void Gifts::on_item(ByteReader& in, PeerId from) {
  std::vector<Address> addresses(in.count());
  std::vector<size_t> offsets;
  for (Address& address : addresses) {
    address = {from, in.varint()};
    offsets.push_back(in.varint());
    if (!address.is_valid() || offsets.back() >= machine::bale::kMaxWords)
      throw Error("malformed graph message: a bad entry of a gift");
  }
  const Value parts = unpacker_.unpack_reply(in, from, {});
  if (addresses.empty() || is_leaf(parts) || parts.kind() != Kind::Array)
    throw Error("malformed graph message: a gift without a tag");
  const std::vector<Value> entries = tables_.machine.bales().add(
      machine::make_tag(tables_.heap, parts.pointer(0), parts.pointers().subspan(1)), offsets);
  for (size_t i = 0; i < entries.size(); ++i)
    tables_.holds.add(from, tables_.directory.bind(addresses[i], entries[i]));
  arriving_ = {tables_.heap, entries.front()};
  fetcher_.want(entries.front(), /*demanded=*/false);
}

// From three quarters of its limit on, a node is full. The root could not repair an exit, and has no lender.
size_t Gifts::room_bytes() {
  if (tables_.options.self == tables_.options.root) return 0;
  if (arriving_ && machine::is_spilled(arriving_.get())) return 0;
  arriving_ = {};
  const size_t taken_bytes = tables_.machine.bales().counters().opened_bytes;
  const bool has_own_part = tables_.heap.old_bytes() > policy::kEmptyHeapBytes + 2 * taken_bytes;
  if (has_own_part && !policy::kEvenHeaps && !policy::kGifts.is_forced()) return 0;
  const size_t most_bytes = tables_.heap.limit_bytes() / 8 * 5;
  return most_bytes - std::min(most_bytes, tables_.heap.old_bytes() + tables_.machine.bales().held_bytes());
}

}  // namespace lazuli::graph
