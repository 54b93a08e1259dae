#include "snapshot/experience.h"

#include "base/bytes.h"
#include "graph/hints/copies/copying.h"

namespace lazuli::snapshot {
namespace {

using graph::CodeTable;
using graph::Samples;

// Visits each number that is saved of a code.
void for_each_number(auto& code, auto& samples, const auto& visit) {
  const auto each = [&](auto&... numbers) { (visit(numbers), ...); };
  each(code.is_sparked, code.is_shared, code.is_wanted, code.takes_branches, code.new_variables, code.runs,
       code.waits, code.left, code.asked, code.refusals, code.cost);
  each(samples.runs, samples.cost, samples.elapsed, samples.results, samples.told_results,
       samples.has_sparked, samples.makes_table);
  for (auto& count : samples.over) visit(count);
}

uint64_t bits_of(Duration time) { return time.count(); }
uint64_t bits_of(std::integral auto number) { return number; }

void write_code(ByteWriter& out, const CodeTable::Code& code, const Samples& samples) {
  out.varint(code.number);
  for_each_number(code, samples, [&](auto number) { out.varint(bits_of(number)); });
  out.varint(samples.leaves.size());
  for (const graph::CodeNumber leaf : samples.leaves) out.varint(leaf);
  out.varint(samples.siblings.size());
  for (const auto& [first, second] : samples.siblings) {
    out.varint(first);
    out.varint(second);
  }
}

void load_code(const graph::Innards& heap, ByteReader& in) {
  CodeTable& codes = heap.tables.code;
  const auto read_number = [&] { return codes.at(in.varint()).number; };
  CodeTable::Code& code = codes.at(in.varint());
  Samples samples;
  for_each_number(code, samples, [&]<typename Number>(Number& number) { number = Number(in.varint()); });
  for (size_t count = in.count(); count > 0; --count) samples.leaves.insert(read_number());
  for (size_t count = in.count(); count > 0; --count) samples.siblings.insert({read_number(), read_number()});
  if (code.is_wanted) codes.note_wanted(code);
  if (code.is_sparked) heap.copying.costs.note_spark(code.number);
  heap.copying.costs.add(code.number, samples);
}

}  // namespace

std::string write_experience(const graph::Innards& heap, const sched::Grains& grains) {
  ByteWriter codes;
  for (graph::CodeNumber number = 0; number < heap.tables.options.code.size(); ++number) {
    const CodeTable::Code& code = heap.tables.code.at(number);
    const Samples& samples = heap.copying.costs.samples(number);
    if (code.is_sparked || code.asked > 0 || code.left != 0 || code.runs > 0 || samples.runs > 0)
      write_code(codes, code, samples);
  }
  ByteWriter out;
  out.sized(codes.view());
  for (const auto& [key, mean] : grains.means()) {
    for (const uint64_t number : {uint64_t{key.code}, key.depth_words, bits_of(mean)}) out.varint(number);
  }
  return out.take();
}

void load_experience(const graph::Innards& heap, sched::Grains& grains, std::string_view bytes) {
  ByteReader in(bytes);
  for (ByteReader codes(in.sized()); !codes.done();) load_code(heap, codes);
  while (!in.done()) {
    const sched::Grains::Key key{static_cast<uint32_t>(in.varint()), in.varint()};
    grains.record(key, Duration(in.varint()));
  }
}

}  // namespace lazuli::snapshot
