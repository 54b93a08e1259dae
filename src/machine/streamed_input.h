// Reads the input of a standalone run as it is demanded. Not thread-safe.
//
// Standard input cannot be read twice, and the library only ever asks for its next piece, or for the last one
// again. So that one is kept apart from the pieces of attached files.
#pragma once

#include <cstdint>
#include <cstdio>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "machine/machine.h"
#include "machine/standalone.h"

namespace lazuli::machine {

class StreamedInput : public Host {
 public:
  explicit StreamedInput(const Streams& streams) : streams_(streams) {}

  void log(std::string_view text) override;
  std::optional<std::string_view> input_chunk(uint64_t number) override;

  // Throws Error.
  void read(uint64_t number);
  // For another run. Returns false if standard input has been read and not kept.
  bool rewind();

 private:
  struct Chunk {
    std::optional<uint64_t> number;
    std::string bytes;
  };

  static void fill(Chunk& chunk, uint64_t number, std::FILE* file);
  void keep(const Chunk& chunk);

  const Streams& streams_;
  Chunk of_input_;
  Chunk of_file_;
  // A copy of the first pieces of standard input, in a file that has no name.
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> copy_{nullptr, &std::fclose};
  uint64_t kept_chunks_ = 0;
  bool may_keep_ = streams_.keeps_input;
};

}  // namespace lazuli::machine
