#include "kernel/wasi.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <utility>

namespace lazuli::kernel {
namespace {

constexpr uint16_t kIllegalSeek = 70;
constexpr uint64_t kRightToRead = 1 << 1;
constexpr uint64_t kRightToWrite = 1 << 6;

struct Buffer {
  uint32_t address;
  uint32_t bytes;
};

// Of no known kind, and so no terminal.
struct Status {
  uint64_t kind_and_flags = 0;
  uint64_t rights = 0;
  uint64_t inherited_rights = 0;
};

std::string_view describe(Trap trap) {
  switch (trap) {
    case Trap::kAccess:
      return "an access outside its memory";
    case Trap::kUnreachable:
      return "it reached `unreachable`, as abort() and a failed assertion do";
    case Trap::kDivision:
      return "a division by zero";
    case Trap::kOverflow:
      return "a division that overflows";
    case Trap::kConversion:
      return "a conversion to an integer that cannot hold the number";
    case Trap::kIndirectCall:
      return "a call through a pointer to no function of that type";
    case Trap::kDepth:
      return "its calls are nested too deeply";
    case Trap::kOwnStack:
      return "its stack has run into its data: link it with a larger -z stack-size";
  }
  return {};
}

}  // namespace

void stop_for(Trap trap) { throw Stopped{fmt::format("trapped: {}", describe(trap))}; }

// Addresses and sizes are far below 2^63.
class Wasi::Memory {
 public:
  explicit Memory(std::span<char> bytes) : bytes_(bytes) {}

  [[nodiscard]] std::span<char> at(uint64_t address, uint64_t bytes) const {
    if (address + bytes > bytes_.size()) stop_for(Trap::kAccess);
    return bytes_.subspan(address, bytes);
  }
  template <typename T>
  [[nodiscard]] T get(uint64_t address) const {
    T value;
    std::memcpy(&value, at(address, sizeof value).data(), sizeof value);
    return value;
  }
  template <typename T>
  void put(uint64_t address, const T& value) const {
    std::memcpy(at(address, sizeof value).data(), &value, sizeof value);
  }

 private:
  std::span<char> bytes_;
};

bool Wasi::serve(const Import& import, const Given& given, Context& context, std::span<char> bytes) {
  const Memory memory(bytes);
  const auto& words = context.words;
  const auto answer = [&](uint16_t error) {
    context.words[0] = error;
    return true;
  };
  switch (import.service) {
    case Service::kFails:
      return answer(import.error);
    case Service::kSucceeds:
    case Service::kExit:
      break;
    case Service::kArguments:
      std::ranges::copy(given.arguments, memory.at(words[1], given.arguments.size()).begin());
      for (size_t start = 0, index = 0; start < given.arguments.size(); ++index) {
        memory.put<uint32_t>(words[0] + index * sizeof(uint32_t), words[1] + start);
        start = std::min(given.arguments.find('\0', start), given.arguments.size()) + 1;
      }
      break;
    case Service::kArgumentSizes:
      memory.put<uint32_t>(words[0], std::ranges::count(given.arguments, '\0'));
      memory.put<uint32_t>(words[1], given.arguments.size());
      break;
    case Service::kEnvironmentSizes:
      memory.put<uint32_t>(words[0], 0);
      memory.put<uint32_t>(words[1], 0);
      break;
    case Service::kResolution:
      memory.put<uint64_t>(words[1], 1);
      break;
    case Service::kTime:
      memory.put<uint64_t>(words[2], 0);
      break;
    case Service::kRandom:
      return make_random(context, memory) && answer(0);
    case Service::kClose:
      if (!is_open(words[0])) return answer(kBadDescriptor);
      is_closed_[words[0]] = true;
      break;
    case Service::kStatus:
      if (!is_open(words[0])) return answer(kBadDescriptor);
      memory.put(words[1], Status{.rights = words[0] == 0 ? kRightToRead : kRightToWrite});
      break;
    case Service::kSeek:
      return answer(is_open(words[0]) ? kIllegalSeek : kBadDescriptor);
    case Service::kRead:
    case Service::kWrite:
      if (!is_open(words[0]) || (words[0] == 0) != (import.service == Service::kRead))
        return answer(kBadDescriptor);
      return transfer(context, memory, given.input) && answer(0);
  }
  return answer(0);
}

// The high bytes of Knuth's linear congruential generator.
bool Wasi::make_random(Context& context, const Memory& memory) {
  const uint64_t bytes = std::min<uint64_t>(context.words[1], kPartBytes);
  for (char& byte : memory.at(context.words[0], context.words[1]).first(bytes)) {
    random_state_ = random_state_ * 6364136223846793005 + 1442695040888963407;
    byte = static_cast<char>(random_state_ >> 56);
  }
  context.words[0] += bytes;
  context.words[1] -= bytes;
  return context.words[1] == 0;
}

// The words are the descriptor, the list of buffers, its length, and the place for the count.
bool Wasi::transfer(Context& context, const Memory& memory, std::string_view input) {
  constexpr uint64_t kCostOfBuffer = 64;
  auto& words = context.words;
  for (uint64_t work = 0; words[2] > 0;) {
    if (work >= kPartBytes) return false;
    const auto buffer = memory.get<Buffer>(words[1]);
    // A read may have changed the list.
    const std::span<char> rest =
        memory.at(buffer.address, buffer.bytes).subspan(std::min<uint64_t>(buffer_bytes_, buffer.bytes));
    const size_t wanted = std::min<uint64_t>({rest.size(), kPartBytes, INT32_MAX - passed_bytes_});
    const size_t passed = pass(words[0], rest.first(wanted), input);
    passed_bytes_ += passed;
    buffer_bytes_ += passed;
    work += passed + kCostOfBuffer;
    if (passed < wanted || passed_bytes_ == INT32_MAX) break;
    if (passed < rest.size()) continue;
    buffer_bytes_ = 0;
    words[1] += sizeof(Buffer);
    --words[2];
  }
  buffer_bytes_ = 0;
  memory.put<uint32_t>(words[3], std::exchange(passed_bytes_, 0));
  return true;
}

size_t Wasi::pass(uint64_t descriptor, std::span<char> bytes, std::string_view input) {
  if (descriptor == 0) {
    const size_t count = input.copy(bytes.data(), bytes.size(), read_bytes_);
    read_bytes_ += count;
    return count;
  }
  if (descriptor == 1 && output_.size() + bytes.size() > kMostOutputBytes)
    throw Stopped{fmt::format("wrote more than {} MiB", kMostOutputBytes >> 20)};
  (descriptor == 1 ? output_ : log_).append(bytes.data(), bytes.size());
  if (log_.size() > 4 * kKeptLogBytes) log_.erase(0, log_.size() - kKeptLogBytes);
  return bytes.size();
}

std::string Wasi::log() const { return log_.substr(log_.size() - std::min(log_.size(), kKeptLogBytes)); }

}  // namespace lazuli::kernel
