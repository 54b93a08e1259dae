#include "machine/standalone.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <condition_variable>
#include <mutex>
#include <system_error>
#include <thread>

#include "base/error.h"
#include "base/memory.h"
#include "machine/heap_summary.h"
#include "machine/input.h"
#include "machine/sequence.h"

namespace lazuli::machine {
namespace {

// Reads the input as it is demanded. Standard input cannot be read twice, and the library only ever asks for
// its next piece, or for the last one again. So that one is kept apart from the pieces of attached files.
class StreamedInput : public Host {
 public:
  explicit StreamedInput(const Streams& streams) : streams_(streams) {}

  void log(std::string_view text) override { std::fwrite(text.data(), 1, text.size(), streams_.log); }

  std::optional<std::string_view> input_chunk(uint64_t number) override {
    const Chunk& chunk = InputPiece(number).file == 0 ? of_input_ : of_file_;
    if (number != chunk.number) return std::nullopt;
    return chunk.bytes;
  }

  void read(uint64_t number) {
    const InputPiece piece(number);
    if (piece.file == 0) {
      LAZULI_CHECK(number == (of_input_.number ? *of_input_.number + 1 : 0));
      return fill(of_input_, number, streams_.input);
    }
    std::FILE* file = streams_.files.at(piece.file - 1);
    if (std::fseek(file, static_cast<long>(piece.index * kChunkBytes), SEEK_SET) != 0) fail_to_read();
    fill(of_file_, number, file);
  }

 private:
  static constexpr size_t kChunkBytes = size_t{64} << 10;

  struct Chunk {
    std::optional<uint64_t> number;
    std::string bytes;
  };

  [[noreturn]] static void fail_to_read() {
    throw Error("cannot read the input: {}", std::generic_category().message(errno));
  }

  static void fill(Chunk& chunk, uint64_t number, std::FILE* file) {
    chunk.bytes.resize(kChunkBytes);
    chunk.bytes.resize(std::fread(chunk.bytes.data(), 1, kChunkBytes, file));
    if (std::ferror(file) != 0) fail_to_read();
    chunk.number = number;
  }

  const Streams& streams_;
  Chunk of_input_;
  Chunk of_file_;
};

// Recursion can fill memory without allocating, so only a timer gives a chance to check the limit.
void interrupt_regularly(const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any never;
  while (!never.wait_for(lock, stop, 20ms, [&] { return stop.stop_requested(); })) Machine::interrupt();
}

void write_output(std::string_view text, std::FILE* output) {
  if (!text.empty() &&
      (std::fwrite(text.data(), 1, text.size(), output) != text.size() || std::fflush(output) != 0)) {
    throw Error("cannot write the output: {}", std::generic_category().message(errno));
  }
}

}  // namespace

heap::Statistics evaluate(Header entry, Options options, const Streams& streams) {
  // A major collection needs room for a second copy.
  const size_t limit_bytes = options.heap.limit_bytes =
      std::min(options.heap.limit_bytes, SystemMemory().limit_bytes() / 3);
  StreamedInput host(streams);
  Machine machine(std::move(options), host);
  const std::jthread timer(interrupt_regularly);
  Sequence sequence(machine, machine.heap().allocate(entry));
  for (;;) {
    const Outcome outcome = sequence.run();
    write_output(machine.take_output(), streams.output);
    if (outcome.kind == Outcome::Kind::Finished) return machine.heap().statistics();
    if (outcome.kind == Outcome::Kind::NeedsInput) host.read(outcome.value.payload());
    if (outcome.kind == Outcome::Kind::Failed) {
      if (reason_of(outcome.value) == Reason::Exit) return machine.heap().statistics();
      if (reason_of(outcome.value) == Reason::Memory)
        throw heap::OutOfMemory("{}", message_of(outcome.value));
      throw Error("{}", message_of(outcome.value));
    }
    if (!sequence.make_room(limit_bytes)) {
      throw heap::OutOfMemory("out of memory: the program holds more than {} MiB{}", limit_bytes >> 20,
                              summarise_heap(machine, sequence.code_address()));
    }
  }
}

}  // namespace lazuli::machine
