#include "machine/kernel_calls.h"

#include <absl/strings/ascii.h>

#include <cstring>

#include "base/bytes.h"
#include "code/loader.h"
#include "kernel/call.h"
#include "machine/failure.h"
#include "machine/machine.h"

namespace lazuli::machine {

PausedCall::PausedCall(std::unique_ptr<kernel::Call> call, std::atomic<size_t>& total_bytes, Time began_at)
    : call_(std::move(call)), total_bytes_(total_bytes), began_at_(began_at) {}

PausedCall::~PausedCall() { total_bytes_ -= bytes_; }

void PausedCall::count_bytes() {
  if (const size_t bytes = call_->bytes(); bytes != bytes_)
    total_bytes_ += bytes - std::exchange(bytes_, bytes);
}

KernelCalls::KernelCalls(heap::Heap& heap, Host& host, std::span<const Hash> blocks,
                         std::function<Time()> clock)
    : heap_(heap), host_(host), clock_(std::move(clock)), spare_arenas_(heap.evaluators()) {
  for (const Hash& block : blocks) {
    const code::Loader& loader = code::Loader::instance();
    if (const std::string_view name = loader.kernel_name(block); !name.empty())
      images_.emplace(name, loader.place_of(block).first);
  }
}

KernelCalls::~KernelCalls() = default;

Value KernelCalls::step(std::unique_ptr<PausedCall>& paused, std::string_view order, std::string_view input) {
  ByteReader in(order);
  const auto memory_mib = static_cast<int64_t>(in.word());
  input.remove_prefix(std::min(in.word(), input.size()));
  input = input.substr(0, in.word());
  const kernel::Wasi::Given given{in.rest(), input};
  const std::string_view name = given.arguments.substr(0, given.arguments.find('\0'));

  std::unique_ptr<kernel::Arena>& spare = spare_arenas_[heap::this_evaluator()];
  std::unique_ptr<kernel::Call> fresh;
  if (!paused) {
    const auto image = images_.find(absl::string_view(name.data(), name.size()));
    if (image == images_.end()) {
      return make_failure(heap_, Reason::Error,
                          fmt::format("no kernel named {0} is attached: give --kernel {0}=FILE", name));
    }
    fresh =
        std::make_unique<kernel::Call>(image->second, kernel::Call::Limits{memory_mib, heap_.limit_bytes()},
                                       spare ? std::move(spare) : std::make_unique<kernel::Arena>());
  }
  kernel::Call& call = paused ? *paused->call_ : *fresh;
  Value result;
  try {
    const std::optional<int32_t> exit_code = call.step(given);
    if (!exit_code) {
      if (!paused) paused = std::make_unique<PausedCall>(std::move(fresh), bytes_, clock_());
      paused->count_bytes();
      return heap_.make_bytes({});
    }
    if (const std::string log = call.wasi().log(); !log.empty()) host_.log(log);
    const std::string& output = call.wasi().output();
    const int64_t word = *exit_code;
    result = heap_.allocate(Header::of_length(Kind::Bytes, sizeof word + output.size()));
    result.object()[result.header().words() - 1] = 0;
    std::memcpy(result.data(), &word, sizeof word);
    std::ranges::copy(output, result.data() + sizeof word);
  } catch (const kernel::Stopped& stopped) {
    const std::string log = call.wasi().log();
    result = make_failure(heap_, Reason::Error,
                          fmt::format("kernel {} {}{}{}", name, stopped.reason, log.empty() ? "" : "\n",
                                      std::string(absl::StripTrailingAsciiWhitespace(log))));
  }
  if (!spare) spare = call.take_arena();
  paused.reset();
  return result;
}

}  // namespace lazuli::machine
