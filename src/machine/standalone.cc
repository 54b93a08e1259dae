#include "machine/standalone.h"

#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/error.h"
#include "base/memory.h"
#include "machine/heap_summary.h"
#include "machine/sequence.h"
#include "machine/streamed_input.h"

namespace lazuli::machine {
namespace {

// Recursion can fill memory without allocating, so only a timer gives a chance to check the limit.
void interrupt_regularly(const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any never;
  while (!never.wait_for(lock, stop, 20ms, [&] { return stop.stop_requested(); })) Machine::interrupt();
}

// A second run prints what the first did, and then perhaps more.
class Output {
 public:
  explicit Output(const Streams& streams) : streams_(streams) {}

  void write(std::string_view text) {
    const size_t old_bytes = std::min<uint64_t>(text.size(), written_bytes_ - made_bytes_);
    made_bytes_ += text.size();
    text.remove_prefix(old_bytes);
    written_bytes_ += text.size();
    if (!text.empty()) streams_.output(text);
  }
  void rewind() { made_bytes_ = 0; }

 private:
  const Streams& streams_;
  uint64_t made_bytes_ = 0;  // By this run.
  uint64_t written_bytes_ = 0;
};

heap::Statistics run(Machine& machine, Header entry, size_t limit_bytes, StreamedInput& input,
                     Output& output) {
  Sequence sequence(machine, machine.heap().allocate(entry));
  for (;;) {
    const Outcome outcome = sequence.run();
    output.write(machine.take_output());
    if (outcome.kind == Outcome::Kind::Finished) return machine.heap().statistics();
    if (outcome.kind == Outcome::Kind::NeedsInput) input.read(outcome.value.payload());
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

}  // namespace

heap::Statistics evaluate(Header entry, Options options, const Streams& streams) {
  // A major collection needs room for a second copy.
  options.heap.limit_bytes = std::min(options.heap.limit_bytes, SystemMemory().limit_bytes() / 3);
  StreamedInput input(streams);
  Output output(streams);
  for (;;) {
    Machine machine(options, input);
    const std::jthread timer(interrupt_regularly);
    try {
      return run(machine, entry, options.heap.limit_bytes, input, output);
    } catch (const heap::OutOfMemory&) {
      // See Note [Searching in order]. Such a run uses no board.
      if (!machine.board().has_been_used() || !input.rewind()) throw;
    }
    input.log("lazuli: the program ran out of memory, and has started again, to search in order\n");
    output.rewind();
    options.board.is_in_order = true;
  }
}

}  // namespace lazuli::machine
