// What a reader asks for, and which of its fetches wait meanwhile.
#include "graph/segments/intakes.h"

#include <algorithm>

namespace lazuli::graph {
namespace {

// In a deep tree, at most.
constexpr size_t kWaitsPerLookUp = 4;
constexpr size_t kRememberedTasks = 4096;
// Other tasks run during an early wait, whereas a segment stops them all. So only one in so many earns.
constexpr size_t kEarlyWaitsPerWait = 16;
// In two packets at least.
constexpr size_t kRipeBytes = kLargePacketBytes;
constexpr size_t kListedRanges = 128;

}  // namespace

void Intakes::add_frontier(Frontier frontier) {
  if (frontier.lineage == 0) frontier.lineage = ++lineages_;
  const std::shared_ptr<Frontier> added = tables_.placeholders.add_frontier(std::move(frontier));
  if (!added) return;
  accounts_.add(added);
  if (tables_.parent == kNoPeer || added->structure.use_count() != 1) return;
  structures_.push_back(added->structure);
  if (structures_.size() < prune_at_) return;
  std::erase_if(structures_, [](const std::weak_ptr<Structure>& structure) { return structure.expired(); });
  prune_at_ = 2 * structures_.size();
}

Intakes::Wait Intakes::count_wait(const Placeholder& record, uint64_t task) {
  using Kind = Structure::Kind;
  if (accounts_.key_of(record).source == kNoPeer || tables_.options.self == tables_.options.root ||
      !record.frontier->structure || record.wish.order == Order::Spine)
    return Wait::Other;
  const std::shared_ptr<Structure>& structure = record.frontier->structure;
  // A wait for a thunk may be one for work. But a scan that waits in spite of reading ahead is short of data.
  const bool is_starved = record.wish.goes_on && record.wish.budget_bytes >= kLargePacketBytes;
  const PeerId seller = record.is_relayed() ? structure->sender : record.source;
  if ((record.is_lazy && structure->kind != Kind::Rest && !is_starved) || !structure->is_at(seller))
    return Wait::Other;
  structure->is_stream = structure->is_stream || (record.is_lazy && record.wish.goes_on);
  // Each round of a search may bring a new input.
  const bool is_trusted =
      structure->kind == Kind::Rest || (structure->kind == Kind::Input && !sellers_.empty());
  if (waits_by_task_.size() == kRememberedTasks) waits_by_task_.clear();
  if (!is_trusted && task != 0 && ++waits_by_task_[task] <= kWaitsPerLookUp) return Wait::Early;
  structure->waits += task == 0 ? 1 : 2;
  if (structure->waits < kWaitsPerLookUp && !is_trusted) return Wait::Other;
  if (structure->kind == Kind::Input) sellers_.try_emplace(seller);
  order(structure, seller, record.frontier->lineage);
  return Wait::Other;
}

void Intakes::order(const std::shared_ptr<Structure>& structure, PeerId seller, uint64_t lineage) {
  if (seller == kSelf) return;
  structure->seller = seller;
  const Accounts::Key key{seller, Frontier::kInputs};
  const auto [request, is_new] = requests_.try_emplace(key, Request{.lineage = lineage});
  request->second.next_wholes.push_back(structure);
  if (is_new && !ask(key, request->second)) requests_.erase(request);
}

bool Intakes::awaits_whole(const Placeholder& record) const {
  if (accounts_.key_of(record).source == kNoPeer || !record.frontier->structure) return false;
  const auto found = requests_.find({record.frontier->structure->seller, Frontier::kInputs});
  return found != requests_.end() && found->second.has(record.frontier->structure);
}

bool Intakes::order_for(PeerId asker, std::span<const Address> tops) {
  for (const std::weak_ptr<Structure>& known : structures_) {
    const std::shared_ptr<Structure> structure = known.lock();
    if (!structure || !structure->has_any(tops) || structure->sender == asker) continue;
    if (structure->seller == kNoPeer) order(structure, structure->sender, 0);
    const auto found = requests_.find({structure->seller, Frontier::kInputs});
    if (found != requests_.end() && found->second.has(structure)) return structure->seller != asker;
  }
  return false;
}

// The fetch that starts a request goes too, since its task may need little.
bool Intakes::defers(const Placeholder& record, Wait wait, bool is_scan) {
  const bool is_new = wait != Wait::Old;
  // A whole is unlikely to bring a thunk, unless that is the next step of a scan.
  const bool is_ordered = awaits_whole(record) && (!record.is_lazy || is_scan ||
                                                   record.frontier->structure->kind == Structure::Kind::Rest);
  const Accounts::Key key = is_ordered ? Accounts::Key{record.frontier->structure->seller, Frontier::kInputs}
                                       : accounts_.key_of(record);
  if (key.source == kNoPeer || tables_.links.is_suspected(key.source) || (is_scan && !is_ordered))
    return false;
  const bool earns = wait == Wait::Other ||
                     (wait == Wait::Early && (record.length > 0 || ++early_waits_ % kEarlyWaitsPerWait == 0));
  if (earns && !is_ordered && !record.is_lazy) accounts_.earn(key, record.length);
  const Id id = Placeholders::id(record);
  if (const auto found = requests_.find(key); found != requests_.end()) {
    if (tables_.host.now() >= found->second.deadline(record)) return false;
    if (is_new) found->second.awaited.push_back(id);
    return is_new || std::ranges::count(found->second.awaited, id) > 0;
  }
  Request& request = requests_[key] = {.awaited = {id}};
  if (!is_new || !ask(key, request)) {
    requests_.erase(key);
    return false;
  }
  if (record.length == 0) {
    request.awaited.clear();
    request.served = 0;
  }
  return record.length > 0;
}

void Intakes::on_fetched(const Placeholder& asked, size_t bytes) {
  const Accounts::Key key = accounts_.key_of(asked);
  const auto seller = sellers_.find(key.source);
  if (!asked.is_lazy || seller == sellers_.end() || requests_.contains(key)) return;
  seller->second += std::min(bytes, kRipeBytes / 2);
  if (bytes < kFirstPacketBytes) seller->second = 0;
  if (seller->second < kRipeBytes) return;
  seller->second = 0;
  accounts_.fill(key);
  if (!ask(key, requests_[key])) requests_.erase(key);
  accounts_.start_again(key);
}

void Intakes::on_use(const Tripwire::Sample& sample) {
  if (sample.source == kNoPeer || sample.family == Accounts::kLazyInputs) return;
  const Accounts::Key key{sample.source, sample.family};
  accounts_.earn_by_use(key, sample.bytes);
  const auto [request, is_new] = requests_.try_emplace(key, Request{.lineage = sample.lineage});
  if (is_new && !ask(key, request->second)) requests_.erase(request);
}

bool Intakes::ask(Accounts::Key key, Request& request) {
  if (tables_.links.is_suspected(key.source)) return false;
  std::erase_if(request.awaited, [&](Id id) { return tables_.placeholders.find(id) == nullptr; });
  if (!request.next_wholes.empty()) {
    request.whole = std::move(request.next_wholes.back());
    request.next_wholes.pop_back();
    send_ask(key, request, request.whole->tops, wait_bytes(tables_, key.source),
             request.whole->is_stream ? Want::Stream : Want::Whole);
    return true;
  }
  request.whole = nullptr;
  const size_t allowance_bytes = accounts_.allowance_bytes(key);
  if (allowance_bytes == 0) return false;
  const Placeholder* first =
      request.awaited.empty() ? nullptr : tables_.placeholders.find(request.awaited.front());
  if (first != nullptr) request.lineage = first->frontier->lineage;
  const std::vector<Address> roots = accounts_.choose_roots(key, request.awaited, request.lineage);
  if (roots.empty()) return false;
  if (first != nullptr && first->was_dropped) report_drop(tables_, first->address, key.source);
  send_ask(key, request, roots, allowance_bytes,
           first != nullptr && first->was_dropped ? Want::Again : Want::Part);
  return true;
}

void Intakes::send_ask(Accounts::Key key, Request& request, std::span<const Address> roots,
                       size_t allowance_bytes, Want want) {
  request.has_gained = false;
  request.overdue_at = tables_.host.now() + kPatience;
  request.served = request.awaited.size();
  open(last_id_ += kIdsPerRequest, key, key.source);
  ByteWriter& out = write_step(tables_.links, key.source, Step::Ask);
  out.varint(last_id_);
  out.varint(allowance_bytes);
  out.byte(key.is_common() ? 1 : 0);
  out.byte(static_cast<uint8_t>(want));
  tables_.counters.wholes_asked += want >= Want::Whole ? 1 : 0;
  tables_.links.write_addresses(out, roots, key.source);
  // The source may have had the same segments from another node.
  if (want >= Want::Whole)
    tables_.links.write_addresses(out, tables_.ranges.largest(kListedRanges), key.source);
}

// Further asks could bring other things for ever.
void Intakes::release_served(Request& request) {
  size_t place = 0;
  std::erase_if(request.awaited, [&](Id id) {
    const Placeholder* record = tables_.placeholders.find(id);
    const bool is_released = place++ < request.served && record != nullptr &&
                             std::ranges::count(request.next_wholes, record->frontier->structure) == 0;
    if (is_released) awaited_.push_back(id);
    return is_released;
  });
  request.served = 0;
}

void Intakes::end_requests() {
  for (auto place = requests_.begin(); place != requests_.end();) {
    auto& [key, request] = *place;
    if (request.intakes == 0 && !request.has_gained) accounts_.start_again(key);
    if (request.intakes == 0) release_served(request);
    if (request.intakes > 0 || ask(key, request)) {
      ++place;
      continue;
    }
    awaited_.insert(awaited_.end(), request.awaited.begin(), request.awaited.end());
    place = requests_.erase(place);
  }
}

Time Intakes::release_overdue() {
  Time next = kNever;
  for (auto& [key, request] : requests_) {
    if (tables_.host.now() < request.overdue_at) {
      next = std::min(next, request.overdue_at);
      continue;
    }
    size_t place = 0;
    const size_t served = request.served;
    std::erase_if(request.awaited, [&](Id id) {
      const bool was_served = place++ < served;
      const Placeholder* record = tables_.placeholders.find(id);
      if (record != nullptr && tables_.host.now() < request.deadline(*record)) {
        next = std::min(next, request.deadline(*record));
        return false;
      }
      awaited_.push_back(id);
      request.served -= was_served ? 1 : 0;
      return true;
    });
  }
  return next;
}

void Intakes::shed() {
  while (!intakes_.empty()) {
    intakes_.begin()->second.is_relayed = false;
    close(intakes_.begin()->second, false);
  }
  for (auto& [key, request] : requests_) request.has_gained = false;
}

}  // namespace lazuli::graph
