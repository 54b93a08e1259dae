#include "graph/codec/messages.h"

#include <initializer_list>

namespace lazuli::graph {
namespace {

void write_flags(ByteWriter& out, std::initializer_list<bool> flags) {
  unsigned bits = 0;
  unsigned position = 0;
  for (const bool flag : flags) bits |= (flag ? 1U : 0U) << position++;
  out.varint(bits);
}

void read_flags(ByteReader& in, std::initializer_list<bool*> flags) {
  uint64_t bits = in.varint();
  for (bool* flag : flags) *flag = (std::exchange(bits, bits >> 1) & 1) != 0;
}

}  // namespace

void write_path(ByteWriter& out, const Path& path) {
  out.varint(path.size());
  for (const Run& run : path) {
    out.varint(run.field);
    out.varint(run.count);
  }
}

Path read_path(ByteReader& in) {
  Path path(in.count());
  for (Run& run : path) {
    run = {in.varint(), in.varint()};
    if (run.count == 0) throw Error("malformed graph message: an empty run");
  }
  return path;
}

void Fetch::write(Links& links, PeerId to) const {
  ByteWriter& out = links.add(to, Item::Fetch);
  out.varint(request);
  write_flags(out, {is_demanded, is_constant, is_ahead, is_repair, goes_on, is_first, was_dropped, is_overrun,
                    only_looks});
  out.byte(static_cast<uint8_t>(serving));
  links.write_address(out, address, to);
  write_path(out, path);
  out.varint(budget_bytes);
  out.varint(read_bytes);
  out.byte(static_cast<uint8_t>(order));
  out.varint(sure_extras);
  links.write_addresses(out, extras, to);
}

Fetch Fetch::read(ByteReader& in, Links& links, PeerId from) {
  Fetch fetch{.request = in.varint()};
  read_flags(in, {&fetch.is_demanded, &fetch.is_constant, &fetch.is_ahead, &fetch.is_repair, &fetch.goes_on,
                  &fetch.is_first, &fetch.was_dropped, &fetch.is_overrun, &fetch.only_looks});
  fetch.serving = static_cast<Serving>(in.byte());
  if (fetch.serving > Serving::Relay) throw Error("malformed graph message: an unknown way to serve a fetch");
  fetch.address = links.read_address(in, from);
  fetch.path = read_path(in);
  fetch.budget_bytes = in.varint();
  fetch.read_bytes = in.varint();
  fetch.order = read_order(in);
  fetch.sure_extras = in.varint();
  fetch.extras = links.read_addresses(in, from);
  return fetch;
}

void Probe::write(Links& links, PeerId to) const {
  ByteWriter& out = links.add(to, Item::Probe);
  out.varint(request);
  links.write_peer(out, marked, to);
  out.varint(marked_request);
  out.varint(marked_try);
  out.varint(hops);
  out.varint(next_mark);
  out.varint(interval_ms);
  out.varint(rank);
  write_flags(out,
              {passed_task, passed_repair, passed_shortcut, ends_shortcut, passed_attempt, ends_attempt});
}

Probe Probe::read(ByteReader& in, Links& links, PeerId from) {
  Probe probe{
      in.varint(), links.read_peer(in, from), in.varint(), in.varint(), in.varint(), in.varint(), in.varint(),
      in.varint()};
  read_flags(in, {&probe.passed_task, &probe.passed_repair, &probe.passed_shortcut, &probe.ends_shortcut,
                  &probe.passed_attempt, &probe.ends_attempt});
  return probe;
}

}  // namespace lazuli::graph
