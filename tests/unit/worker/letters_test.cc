#include "worker/letters.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <random>
#include <thread>
#include <vector>

#include "base/descriptor.h"
#include "base/error.h"

namespace lazuli::worker {
namespace {

constexpr size_t kMostControlBytes = 10'000;

void await(const Descriptor& bell) {
  eventfd_t rings = 0;
  eventfd_read(bell.get(), &rings);
}

class Letters : public testing::Test {
 protected:
  static std::string body_of(size_t number) {
    std::string body(number * number % 5003, '\0');
    for (size_t i = 0; i < body.size(); ++i) body[i] = static_cast<char>(number + i * 7);
    return body;
  }

  Ring::Positions positions{};
  std::vector<char> bytes = std::vector<char>(1001);
  LetterWriter writer{{positions, bytes}};
  LetterReader reader{{positions, bytes}, kMostControlBytes};
};

// Each end sleeps until the other says that it must be woken, so a lost wake-up hangs it.
TEST_F(Letters, OfAnySizeArriveWholeAndInOrder) {
  constexpr size_t kCount = 3000;
  const Descriptor for_reader(eventfd(0, 0));
  const Descriptor for_writer(eventfd(0, 0));
  const std::jthread writing([&] {
    for (size_t number = 0; number < kCount; ++number) {
      Letter letter = Letter::about(Letter::Kind::kMessage, {{1, 2}, {number, ~number}});
      letter.body = body_of(number);
      writer.post(std::move(letter));
      for (;; await(for_writer)) {
        if (writer.flush()) eventfd_write(for_reader.get(), 1);
        if (writer.backlog_bytes() == 0) break;
      }
    }
  });
  for (size_t number = 0; number < kCount;) {
    await(for_reader);
    reader.look();
    for (; const std::optional<Letter> letter = reader.take(); ++number) {
      EXPECT_EQ(letter->peer(), (net::Peer{{1, 2}, {number, ~number}}));
      EXPECT_EQ(letter->body, body_of(number));
    }
    if (reader.release()) eventfd_write(for_writer.get(), 1);
  }
}

TEST_F(Letters, APositionOutsideTheRingIsRefused) {
  positions.written = bytes.size() + 1;
  EXPECT_THROW(reader.look(), Error);
  positions.read = 1;
  writer.post({});
  EXPECT_THROW(writer.flush(), Error);
}

TEST_F(Letters, ANoticeThatIsTooLargeIsRefusedAtItsLabel) {
  writer.post({.body = std::string(kMostControlBytes + 1, 'x')});
  writer.flush();
  reader.look();
  EXPECT_THROW(reader.take(), Error);
}

TEST_F(Letters, NoiseGivesOnlyErrorsAndLettersWithinBounds) {
  std::mt19937_64 random(1);
  size_t errors = 0;
  for (int round = 0; round < 2000; ++round) {
    for (char& byte : bytes) byte = static_cast<char>(random() % 16 == 0 ? random() % 4 : 0);
    positions.written = random() % (bytes.size() + 100);
    LetterReader fresh({positions, bytes}, kMostControlBytes);
    try {
      fresh.look();
      while (const std::optional<Letter> letter = fresh.take()) EXPECT_LT(letter->body.size(), bytes.size());
    } catch (const Error&) {
      ++errors;
    }
  }
  EXPECT_GT(errors, 100);
}

}  // namespace
}  // namespace lazuli::worker
