#include "graph/thunks/families.h"

#include "graph/tables.h"

namespace lazuli::graph {
namespace {

// An item is a question about one code, or the leaves of one.
ByteWriter& start(Tables& tables, PeerId to, CodeNumber code, bool is_question) {
  ByteWriter& out = tables.links.add(to, Item::Family);
  out.varint(code);
  out.byte(is_question ? 1 : 0);
  return out;
}

}  // namespace

void take_word_for(Tables& tables, CodeNumber code, PeerId sender) {
  if (!tables.costs.vouch(code)) return;
  tables.sampler.renew_credit();
  if (sender != kSelf) start(tables, sender, code, true);
}

void on_family(Tables& tables, ByteReader& in, PeerId from) {
  const auto read_code = [&] { return tables.code.at(in.varint()).number; };
  const CodeNumber code = read_code();
  if (in.byte() == 0) {
    Samples samples;
    for (size_t count = in.count(); count > 0; --count) samples.leaves.insert(read_code());
    return tables.costs.add(code, samples);
  }
  std::vector<CodeNumber> members = tables.costs.family(code);
  members.push_back(code);
  for (const CodeNumber member : members) {
    const std::vector<CodeNumber> leaves = tables.costs.leaves(member);
    if (leaves.empty()) continue;
    ByteWriter& out = start(tables, from, member, false);
    out.varint(leaves.size());
    for (const CodeNumber leaf : leaves) out.varint(leaf);
  }
}

}  // namespace lazuli::graph
