// Each string has its recipe's header and variable, and whether the node's program read it itself.
#include "snapshot/stored_strings.h"

#include "machine/stored_data.h"

namespace lazuli::snapshot {

std::string write_files(const HeapWriter& writer) {
  Files files;
  for (const auto& [bits, file] : writer.files()) files[file] = Value{bits}.header().byte_count();
  ByteWriter out;
  for (const auto& [file, size_bytes] : files) {
    out.varint(file);
    out.varint(size_bytes);
  }
  return out.take();
}

Files read_files(std::string_view bytes) {
  Files files;
  for (ByteReader in(bytes); !in.done();) {
    const uint64_t file = in.varint();
    files[file] = in.varint();
  }
  return files;
}

void map_files(machine::Machine& machine, const Files& files) {
  for (const auto& [file, size_bytes] : files) {
    const std::optional<Value> string = machine.stored_data().whole(file);
    if (!string || string->header().byte_count() != size_bytes)
      throw heap::OutOfMemory("it has no room for {} bytes of stored data", size_bytes);
  }
}

std::string write_stored_strings(machine::Machine& machine, HeapWriter& writer) {
  ByteWriter out;
  for (const auto& [string, item] : machine.stored_data().strings()) {
    if (!writer.has(string)) continue;
    out.varint(writer.mention(string));
    out.varint(item.recipe.header.bits);
    out.varint(item.recipe.variable);
    out.byte(item.is_own ? 1 : 0);
  }
  return out.take();
}

void load_stored_strings(machine::Machine& machine, std::string_view bytes, const LoadedHeap& loaded) {
  for (ByteReader in(bytes); !in.done();) {
    const Value string = loaded.values.at(in.varint());
    machine.stored_data().restore(string, {{Header{in.varint()}, in.varint()}, in.byte() != 0});
  }
}

}  // namespace lazuli::snapshot
