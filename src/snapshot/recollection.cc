#include "snapshot/recollection.h"

namespace lazuli::snapshot {

std::string Recollection::save() const {
  ByteWriter out;
  const auto write_id = [&](const blob::Id& id) { out.raw(blob::bytes_of(id)); };
  catalogue.write(out);
  out.varint(tracts.size());
  for (const uint64_t tract : tracts) out.varint(tract);
  out.varint(plain.size());
  for (const auto& [number, tract] : plain) {
    out.varint(number);
    write_id(tract.image);
    write_id(tract.blob);
    out.varint(tract.words);
    out.sized(tract.marks);
    out.varint(tract.targets.size());
    for (const uint32_t target : tract.targets) out.varint(target);
    out.byte(tract.is_open ? 1 : 0);
  }
  out.varint(major_collections);
  out.varint(lots.size());
  for (const auto& [number, id] : lots) {
    out.varint(number);
    write_id(id);
  }
  out.varint(settled_bytes);
  out.varint(most_bytes);
  return out.take();
}

Recollection Recollection::parse(std::string_view bytes) {
  ByteReader in(bytes);
  const auto read_id = [&] { return blob::Id{in.word(), in.word()}; };
  Recollection made{.catalogue = blob::Catalogue::read(in)};
  made.tracts.resize(in.count());
  for (uint64_t& tract : made.tracts) tract = in.varint();
  for (size_t count = in.count(); count > 0; --count) {
    PlainTract& tract = made.plain[in.varint()];
    tract = {read_id(), read_id(), in.varint(), std::string(in.sized())};
    tract.targets.resize(in.count());
    for (uint32_t& target : tract.targets) target = in.varint();
    tract.is_open = in.byte() != 0;
  }
  made.major_collections = in.varint();
  for (size_t count = in.count(); count > 0; --count) made.lots.insert({in.varint(), read_id()});
  made.settled_bytes = in.varint();
  made.most_bytes = in.varint();
  return made;
}

}  // namespace lazuli::snapshot
