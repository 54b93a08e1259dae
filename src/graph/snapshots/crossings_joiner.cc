// A message is an ask or an answer, and says whether no ask will follow it. An ask then has, for each import,
// its number, the Sort that it takes and its export's name. The answer has the number, a Finding, and any
// address.
#include "graph/codec/packet.h"
#include "graph/hints/copies/copying.h"
#include "graph/names/tables.h"
#include "graph/snapshots/crossings.h"
#include "graph/snapshots/crossings_format.h"

namespace lazuli::graph {
namespace {

constexpr size_t kImportsInAnAsk = 8192;

// Of an ExportName.
constexpr uint64_t kLotSort = UINT64_MAX;
constexpr uint64_t kArraySort = UINT64_MAX - 1;

enum Step : uint8_t { kAsk, kAnswer };
enum Finding : uint8_t { kNothing, kEvaluated, kUnevaluated };

template <typename Items>
const auto& item(const Items& items, uint64_t index) {
  if (index >= items.size()) throw Error("a part of a snapshot is malformed");
  return items[index];
}

}  // namespace

bool is_long_array(Value value) {
  return value.is_evaluated() && !value.is_immediate() && value.kind() == Kind::Array &&
         value.header().low() >= kLeastLazyArrayLength;
}

CrossingsJoiner::CrossingsJoiner(Innards heap, std::map<net::Peer, net::Peer> hosts, Send send)
    : heap_(std::move(heap)), hosts_(std::move(hosts)), send_(std::move(send)) {
  heap_.tables.drop_unneeded = [this] {
    if (is_done()) drop_exports();
  };
}

CrossingsJoiner::~CrossingsJoiner() { heap_.tables.drop_unneeded = nullptr; }

void CrossingsJoiner::add_part(std::string_view bytes, std::span<const Value> values,
                               std::span<const Value> stand_ins) {
  heap::Heap& heap = heap_.tables.heap;
  ByteReader part(bytes);
  std::vector<net::Peer> peers(part.count());
  for (net::Peer& peer : peers) peer = net::Peer::read(part);
  const net::Peer& writer = item(peers, 0);

  for (ByteReader in(part.sized()); !in.done();) {
    const auto host = hosts_.find(item(peers, in.varint()));
    if (host != hosts_.end() && host->second != heap_.tables.options.self) meet(host->second);
  }
  for (ByteReader in(part.sized()); !in.done();) {
    const auto code = static_cast<uint32_t>(in.varint());
    heap_.constants[code] = {heap, item(values, in.varint())};
  }
  read_trees(ByteReader(part.sized()), peers, values);
  for (ByteReader in(part.sized()); !in.done();) {
    const Name name{writer, item(peers, in.varint()), in.varint(), in.varint()};
    const Value value = item(values, in.varint());
    const bool is_import = !value.is_evaluated() && value.kind() == Kind::Remote;
    exports_[name] = {{heap, value}, is_import ? Sort::kImport : Sort::kOwn};
  }
  const std::vector<Value> routes = read_links(ByteReader(part.sized()), values);
  ByteReader in(part.sized());
  for (const Value stand_in : stand_ins) {
    Import& import = imports_.emplace_back(Import{.stand_in = {heap, stand_in}, .role = in.byte()});
    import.route = {heap, item(routes, in.varint())};
    import.name = Name{item(peers, in.varint()), item(peers, in.varint()), in.varint(), in.varint()};
    if (import.role == kLoanImport) note_loan(import, writer);
  }
  if (++parts_ == 1 && heap_.tables.options.self == heap_.tables.options.root)
    root_imports_ = imports_.size();
}

void CrossingsJoiner::export_lot(const net::Peer& writer, uint64_t lot, Value receipt,
                                 const net::Peer& host) {
  exports_[Name{writer, writer, lot, kLotSort}] = {{heap_.tables.heap, receipt}};
  meet(host);
}

void CrossingsJoiner::import_lot(const net::Peer& writer, uint64_t lot, Value stand_in,
                                 const net::Peer& annex) {
  imports_.push_back({.stand_in = {heap_.tables.heap, stand_in},
                      .route = {heap_.tables.heap, {}},
                      .role = kValueImport,
                      .name = {writer, writer, lot, kLotSort},
                      .annex = annex});
}

void CrossingsJoiner::add_array(Value array, const net::Peer& origin, uint64_t slot, ArrayRole role,
                                bool is_roots) {
  // It may have been spilled as it was loaded.
  if (!is_long_array(array)) return;
  heap::Heap& heap = heap_.tables.heap;
  const Name name{origin, origin, slot, kArraySort};
  if (is_roots) root_arrays_.emplace_back(heap::Handle(heap, array), slot);
  if (role == ArrayRole::kOriginal) {
    exports_[name] = {{heap, array}};
  } else if (!is_roots || role == ArrayRole::kLazyCopy) {
    imports_.push_back(
        {.stand_in = {heap, array}, .route = {heap, {}}, .role = kValueImport, .name = name, .array = role});
  }
}

bool CrossingsJoiner::bind_array(Value array, Address address) {
  Directory& directory = heap_.tables.directory;
  if (!is_long_array(array) || directory.find(array) != directory.find(address)) return false;
  if (directory.find(address) == kNoEntry) directory.bind(address, array);
  return true;
}

// Only a lazy copy keeps its hold: see Note [Copies of thunks].
void CrossingsJoiner::name_copy(const Import& import, Address address, PeerId source) {
  const Value array = import.stand_in.get();
  const bool is_held =
      address.origin == source && bind_array(array, address) && import.array == ArrayRole::kLazyCopy;
  heap_.copying.thunks.keep({array, address, source}, is_held);
  if (is_held) heap_.tables.directory.add_reader(heap_.tables.directory.find(address), source);
}

// See Note [Loans that were lent on]. A spark's name shows that its borrower really has it.
void CrossingsJoiner::note_loan(Import& import, const net::Peer& lender) {
  const auto& [borrower, origin, slot, sort] = import.name;
  const bool is_in_order = borrower != origin && (lender == origin || lender < borrower);
  import.takes = is_in_order ? Sort::kLentOn : Sort::kOwn;
  const auto own = exports_.find(Name{lender, origin, slot, sort});
  if (own != exports_.end() && own->second.value.get() == import.stand_in.get())
    own->second.sort = Sort::kLentOn;
}

void CrossingsJoiner::read_trees(ByteReader in, std::span<const net::Peer> peers,
                                 std::span<const Value> values) {
  Tables& tables = heap_.tables;
  const uint64_t next_slot = in.varint();
  if (parts_ == 0 && tables.options.self == tables.options.root) tables.directory.start_slots_at(next_slot);
  while (!in.done()) {
    Tree& tree = trees_.emplace_back();
    tree.value = {tables.heap, item(values, in.varint())};
    tree.recipe = {tables.heap, item(values, in.varint())};
    if (const uint64_t number = in.varint(); number > 0)
      tree.address = {tables.links.id_of(tables.options.root), number - 1};
    for (ByteReader readers(in.sized()); !readers.done();) {
      const auto host = hosts_.find(item(peers, readers.varint()));
      if (host != hosts_.end() && host->second != tables.options.self) tree.readers.insert(host->second);
    }
  }
}

// A node has one object for an address. A second copy stays a tree of its own at the root. Elsewhere it gives
// way to the first, since the root is sent no recipe.
void CrossingsJoiner::join_trees() {
  Tables& tables = heap_.tables;
  std::vector<heap::Heap::Substitution> seconds;
  for (const Tree& tree : trees_) {
    const Value value = tree.value.get();
    const Value recipe = tree.recipe.get();
    const bool can_be_named = tree.address && value.is_evaluated() && !is_leaf(value) &&
                              !value.pointers().empty() && tables.directory.find(value) == kNoEntry;
    const Entry first = can_be_named ? tables.directory.find(tree.address) : kNoEntry;
    if (can_be_named && first == kNoEntry) {
      heap_.copying.restore_tree({tree.address, value, recipe});
    } else if (tables.options.self == tables.options.root) {
      heap_.copying.trees.restore({{}, value, recipe});
    } else if (can_be_named) {
      seconds.push_back({value, tables.directory.value(first)});
    }
  }
  heap_.copying.trees.name();
  if (!seconds.empty()) tables.heap.substitute(seconds);
}

std::vector<Value> CrossingsJoiner::read_links(ByteReader in, std::span<const Value> values) {
  Routes& routes = heap_.tables.routes;
  std::vector<Value> links{Value{}};
  while (!in.done()) {
    const uint8_t kind = in.byte();
    if (kind == kRecipeLink) {
      links.push_back(routes.from_recipe(item(values, in.varint())));
      continue;
    }
    const Value rest = item(links, in.varint());
    links.push_back(kind == kRunLink ? routes.extend(rest, {in.varint(), in.varint()})
                                     : routes.either(rest, item(links, in.varint())));
  }
  return links;
}

std::optional<Value> CrossingsJoiner::lent_thunk(const Import& import) const {
  if (import.role != kLoanImport && import.role != kSparkImport) return std::nullopt;
  return heap_.tables.routes.find_anchor(import.route.get(), 0).value_or(Anchor{}).value;
}

// It costs nothing to run again. Its export may be its field by now, which must not go by its address.
bool CrossingsJoiner::is_lent_selector(const Import& import) const {
  const std::optional<Value> thunk = lent_thunk(import);
  return thunk && !thunk->is_evaluated() && thunk->kind() == Kind::Selector;
}

void CrossingsJoiner::join_here() {
  join_trees();
  for (const auto& [array, slot] : std::exchange(root_arrays_, {}))
    bind_array(array.get(), {heap_.tables.links.id_of(heap_.tables.options.root), slot});
  for (size_t number = 0; number < imports_.size(); ++number) {
    Import& import = imports_[number];
    const auto host = hosts_.find(std::get<0>(import.name));
    if (import.annex) {
      meet(*import.annex).imports.push_back(number);
    } else if (import.role == kConstantImport) {
      settle(import, heap_.constant(std::get<2>(import.name)));
    } else if (import.role == kRouteImport || is_lent_selector(import)) {
      settle(import, std::nullopt);
    } else if (host == hosts_.end() || host->second == heap_.tables.options.self) {
      const std::optional<Value> value = find_export(import.name, import.takes);
      settle(import, value && number < root_imports_ ? guard(*value, import.route.get()) : value);
    } else {
      meet(host->second).imports.push_back(number);
    }
  }
}

// See Note [Guards]. The lazy fields of results may be millions, and have none.
Value CrossingsJoiner::guard(Value value, Value route) {
  Tables& tables = heap_.tables;
  if (route.is_immediate() || value.is_immediate()) return value;
  if (value.is_evaluated()) tables.routes.add_sighting({value, route});
  if (value.is_evaluated() || (value.header().is_thunk() && Routes::run_of(route))) return value;
  const Address address = offer(value, kSelf);
  Placeholder& record = tables.placeholders.make(
      {.address = address, .source = kSelf, .role = Placeholder::Role::Branch}, route);
  tables.placeholders.set_hold(record, kSelf, address);
  return record.remote;
}

Address CrossingsJoiner::offer(Value value, PeerId reader) {
  Tables& tables = heap_.tables;
  const Placeholder* record = tables.placeholders.of(value);
  const Entry entry = record != nullptr && Routes::is_varying(record->route())
                          ? tables.directory.add(value)
                          : tables.directory.name(tables.machine.inspect(value));
  if (!value.is_evaluated()) tables.directory.set(entry, Flag::Shared);
  tables.holds.add(reader, entry);
  return tables.directory.address(entry);
}

std::optional<Value> CrossingsJoiner::find_export(const Name& name, Sort takes) const {
  const auto found = exports_.find(name);
  if (found == exports_.end() || found->second.sort > takes) return std::nullopt;
  return found->second.value.get();
}

void CrossingsJoiner::settle(Import& import, std::optional<Value> value) {
  Tables& tables = heap_.tables;
  const std::optional<Value> recipe = lent_thunk(import);
  const Value stand_in = std::exchange(import.stand_in, {}).get();
  const Value route = std::exchange(import.route, {}).get();
  if (import.array) return;
  if (value && follow(*value) != stand_in) return tables.machine.resolve(stand_in, *value);

  if (!recipe || *recipe == stand_in)
    return tables.machine.resolve(
        stand_in, tables.placeholders.make({.role = Placeholder::Role::Branch}, route).remote);
  tables.machine.resolve(stand_in, *recipe);
  if (import.role == kSparkImport && !recipe->is_evaluated() && recipe->header().is_thunk())
    tables.host.respark(*recipe);
}

CrossingsJoiner::Neighbour& CrossingsJoiner::meet(const net::Peer& host) {
  const auto [found, is_new] = neighbours_.try_emplace(host);
  if (is_new) heap_.tables.host.watch(host);
  return found->second;
}

void CrossingsJoiner::part_from(const net::Peer& host, bool is_lost) {
  const auto found = neighbours_.find(host);
  if (found == neighbours_.end()) return;
  if (!is_lost && (!found->second.has_asked || found->second.unanswered > 0)) return;
  for (const size_t number : found->second.imports) {
    if (imports_[number].stand_in) settle(imports_[number], std::nullopt);
  }
  heap_.tables.host.unwatch(host);
  neighbours_.erase(found);
}

void CrossingsJoiner::on_peer_lost(const net::Peer& peer) { part_from(peer, /*is_lost=*/true); }

void CrossingsJoiner::join_others() {
  if (std::exchange(has_asked_, true)) return;
  for (auto& [host, neighbour] : neighbours_) {
    std::span<const size_t> rest = neighbour.imports;
    do {
      const size_t count = std::min(rest.size(), kImportsInAnAsk);
      ByteWriter out;
      out.byte(kAsk);
      out.byte(count == rest.size() ? 1 : 0);
      for (const size_t number : rest.first(count)) {
        const auto& [exporter, peer, slot, sort] = imports_[number].name;
        out.varint(number);
        out.byte(static_cast<uint8_t>(imports_[number].takes));
        exporter.write(out);
        peer.write(out);
        out.varint(slot);
        out.varint(sort);
      }
      send_(host, out.take());
      ++neighbour.unanswered;
      rest = rest.subspan(count);
    } while (!rest.empty());
  }
}

void CrossingsJoiner::on_message(const net::Peer& from, std::string_view bytes) {
  join_others();
  ByteReader in(bytes);
  in.byte() == kAsk ? answer(from, in) : on_answer(from, in);
  part_from(from, /*is_lost=*/false);
}

void CrossingsJoiner::answer(const net::Peer& asker, ByteReader& in) {
  Tables& tables = heap_.tables;
  const auto neighbour = neighbours_.find(asker);
  if (in.byte() != 0 && neighbour != neighbours_.end()) neighbour->second.has_asked = true;
  ByteWriter out;
  out.byte(kAnswer);
  out.byte(neighbour == neighbours_.end() ? 1 : 0);
  while (!in.done()) {
    out.varint(in.varint());
    const auto takes = static_cast<Sort>(in.byte());
    const Name name{net::Peer::read(in), net::Peer::read(in), in.varint(), in.varint()};
    const std::optional<Value> value = find_export(name, takes);
    out.byte(!value ? kNothing : value->is_evaluated() ? kEvaluated : kUnevaluated);
    if (!value) continue;
    const Address address = offer(*value, tables.links.id_of(asker));
    tables.links.peer(address.origin).write(out);
    out.varint(address.slot);
  }
  send_(asker, out.take());
}

void CrossingsJoiner::on_answer(const net::Peer& host, ByteReader& in) {
  Tables& tables = heap_.tables;
  const PeerId source = tables.links.id_of(host);
  const bool will_not_ask = in.byte() != 0;
  // The writer met them in about the order in which a reader will.
  Frontier frontier;
  while (!in.done()) {
    const uint64_t number = in.varint();
    const uint8_t finding = in.byte();
    const Address address =
        finding == kNothing ? Address{} : Address{tables.links.id_of(net::Peer::read(in)), in.varint()};
    if (number >= imports_.size() || !imports_[number].stand_in) {
      if (address) tables.placeholders.release(source, address);
      continue;
    }
    Import& import = imports_[number];
    if (!address.is_valid()) {
      settle(import, std::nullopt);
    } else if (import.array) {
      name_copy(import, address, source);
      settle(import, std::nullopt);
    } else if (const Entry entry = tables.directory.find(address); entry != kNoEntry) {
      tables.placeholders.release(source, address);
      const Value known = tables.directory.value(entry);
      // A lent selector and its field are one value by now, and the selector's recipe only leads to the
      // field.
      if (Placeholder* record = tables.placeholders.of(known))
        tables.placeholders.set_route(*record, tables.routes.either(record->route(), import.route.get()));
      settle(import, known);
    } else {
      Placeholder& record = tables.placeholders.make(
          {.address = address, .source = source, .reading = {.is_lazy = finding == kUnevaluated}},
          import.route.get());
      tables.placeholders.set_hold(record, source, address);
      tables.directory.bind(address, record.remote);
      // A thunk that went with a spark may have grown into a tree, which later sparks will go to.
      if (import.role != kLoanImport) frontier.members.push_back(Placeholders::id(record));
      settle(import, record.remote);
    }
  }
  tables.placeholders.add_frontier(std::move(frontier));
  if (const auto found = neighbours_.find(host); found != neighbours_.end() && found->second.unanswered > 0) {
    --found->second.unanswered;
    found->second.has_asked = found->second.has_asked || will_not_ask;
  }
}

}  // namespace lazuli::graph
