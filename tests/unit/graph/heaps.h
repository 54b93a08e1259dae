// A few global heaps joined by a queue, with hand-made objects. No code runs: a test evaluates a thunk by
// resolving it.
#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <deque>
#include <initializer_list>
#include <memory>
#include <vector>

#include "graph/global_heap.h"

namespace lazuli::graph {

// A thunk with one free variable. It is the only kind lent here, so it is never evaluated ahead.
inline constexpr Header kSpark = Header::make(Kind::Thunk, 0x2000'0000, 1);

class Heaps {
 public:
  class Node : public Host, public machine::Host {
   public:
    Node(Heaps& heaps, size_t index, size_t packet_bytes, const std::vector<Header>& code, bool has_regions)
        : heaps_(heaps),
          index_(index),
          machine({.heap = {.limit_bytes = size_t{1} << 30}, .first_stored_file = 1}, *this),
          graph({.self = peer(index),
                 .root = peer(0),
                 .code = code,
                 .packet_bytes = packet_bytes,
                 .has_regions = has_regions},
                machine, *this) {}

    Value make(Header header, std::initializer_list<Value> pointers,
               std::initializer_list<uint64_t> raws = {}) {
      const Value object = machine.heap().allocate(header);
      std::ranges::copy(pointers, object.pointers().begin());
      std::ranges::copy(raws, &object.raw(0));
      return object;
    }
    Value pair(Value first, Value second) {
      return make(Header::make(Kind::Constructor, 1, 2), {first, second});
    }
    Value spark(Value variable) { return make(kSpark, {variable}); }
    Value list(int64_t length) {
      Value list = Value::nullary(0);
      for (int64_t i = length; i > 0; --i) list = pair(machine.heap().make_word(element(i - 1)), list);
      return list;
    }
    heap::Handle keep(Value value) { return {machine.heap(), value}; }

    // Waits for a value as a task would.
    Value force(Value value) {
      if (follow(value).is_evaluated()) return follow(value);
      const heap::Handle handle = keep(value);
      for (int tries = 0; tries < 100 && !handle.get().is_evaluated() && handle.get().kind() == Kind::Remote;
           ++tries) {
        const Time start = lazuli::now();
        graph.on_blocked(handle.get(), true, task, readers);
        busy += lazuli::now() - start;
        heaps_.settle();
      }
      return handle.get();
    }

    void send(const net::Peer& to, std::string bytes, net::Priority priority) override {
      largest_message_bytes = std::max(largest_message_bytes, bytes.size());
      const bool is_stuck = heaps_.is_bulk_stuck_ && priority == net::Priority::kBulk;
      (is_stuck ? heaps_.stuck_ : heaps_.queue_)
          .push_back({index_, to.incarnation.low - 1, std::move(bytes)});
    }
    void watch(const net::Peer&) override {}
    void unwatch(const net::Peer&) override {}
    net::LinkEstimate estimate(const net::Peer&) const override { return {}; }
    Time now() const override { return heaps_.now_; }
    void evaluate(Value value, bool) override { wanted.push_back(keep(value)); }
    void respark(Value thunk) override { resparked.push_back(keep(thunk)); }
    void park(machine::TaskId) override { ADD_FAILURE() << "no task should run"; }
    std::optional<std::string_view> input_chunk(uint64_t) override { return ""; }

   private:
    Heaps& heaps_;
    size_t index_;

   public:
    machine::Machine machine;
    GlobalHeap graph;
    std::vector<heap::Handle> wanted;
    std::vector<heap::Handle> resparked;
    size_t largest_message_bytes = 0;
    bool is_dead = false;
    bool is_sealing_held = false;  // The test calls stream() and seal() itself.
    uint64_t task = 0;             // On whose behalf force() waits.
    size_t readers = 1;            // That task, and the sparks like it that are to follow.
    Duration busy{};               // The real time that its messages and steps have taken.
  };

  // A test that leaves out `has_regions` is run both ways.
  explicit Heaps(size_t count, size_t packet_bytes = 0, const std::vector<Header>& code = {kSpark},
                 bool has_regions = std::getenv("LAZULI_TEST_WITHOUT_REGIONS") == nullptr) {
    for (size_t i = 0; i < count; ++i)
      nodes_.push_back(std::make_unique<Node>(*this, i, packet_bytes, code, has_regions));
  }

  static net::Peer peer(size_t index) { return {net::Address::loopback(1000 + index), index + 1}; }
  static int64_t element(int64_t index) { return static_cast<int64_t>((index + 1) * 0x9e3779b97f4a7c15); }
  Node& operator[](size_t index) { return *nodes_[index]; }

  // Returns the borrower's thunk.
  heap::Handle lend(size_t from, size_t to, Value thunk) {
    const std::string bytes = nodes_[from]->graph.lend({&thunk, 1}, peer(to));
    deliver();
    return nodes_[to]->keep(nodes_[to]->graph.borrow(peer(from), bytes).at(0));
  }
  // Returns the receiver's view of a value, and the loan that brought it.
  struct Shared {
    heap::Handle loan;
    heap::Handle value;
  };
  Shared share(size_t from, size_t to, Value value) {
    Shared shared{.loan = nodes_[from]->keep(nodes_[from]->spark(value))};
    shared.value = nodes_[to]->keep(lend(from, to, shared.loan.get()).get().pointer(0));
    return shared;
  }

  // Runs until nothing is left to do at this time.
  void settle() {
    for (bool is_busy = true; is_busy;) {
      is_busy = deliver();
      for (const auto& node : nodes_) {
        if (node->is_dead) continue;
        const std::vector<uint64_t> woken = node->machine.take_woken();
        for (const uint64_t token : woken) node->graph.on_woken(token);
        const Time start = lazuli::now();
        const bool has_more =
            node->graph.step(now_) <= now_ ||
            (!node->is_sealing_held && (node->graph.seal() || node->graph.has_seals() ||
                                        node->graph.stream() || node->graph.is_streaming()));
        node->busy += lazuli::now() - start;
        is_busy = is_busy || has_more || !woken.empty() || !queue_.empty();
      }
    }
  }
  // Each message crosses one link, and each node then takes one step.
  void hop() {
    deliver();
    now_ += 5ms;
    for (const auto& node : nodes_) node->graph.step(now_);
  }
  void pass(Duration duration) {
    for (const Time end = now_ + duration; now_ < end; now_ += 5ms) settle();
  }
  void collect_everywhere() {
    for (size_t round = 0; round < nodes_.size(); ++round) {
      for (const auto& node : nodes_) node->machine.heap().collect(true);
      pass(60ms);
    }
  }
  // Bulk messages wait, as behind a long stream.
  void stop_bulk() { is_bulk_stuck_ = true; }
  [[nodiscard]] bool has_stuck_bulk() const { return !stuck_.empty(); }
  void resume_bulk() {
    is_bulk_stuck_ = false;
    queue_ = std::exchange(stuck_, {});
    settle();
  }
  std::vector<std::string> stuck_bulk() const {
    std::vector<std::string> messages;
    for (const Message& message : stuck_) messages.push_back(message.bytes);
    return messages;
  }
  // Lets the first of them through.
  void pass_bulk() {
    queue_.push_back(std::move(stuck_.front()));
    stuck_.pop_front();
    settle();
  }
  // Those that are on their way to the node.
  std::vector<std::string> take_messages(size_t to) {
    std::vector<std::string> messages;
    for (const Message& message : queue_) {
      if (message.to == to) messages.push_back(message.bytes);
    }
    std::erase_if(queue_, [&](const Message& message) { return message.to == to; });
    return messages;
  }
  void kill(size_t index) {
    nodes_[index]->is_dead = true;
    for (const auto& node : nodes_) node->graph.on_peer_lost(peer(index));
    settle();
  }

 private:
  struct Message {
    size_t from;
    size_t to;
    std::string bytes;
  };

  bool deliver() {
    const bool has_any = !queue_.empty();
    for (; !queue_.empty(); queue_.pop_front()) {
      const Message& message = queue_.front();
      if (nodes_[message.from]->is_dead || nodes_[message.to]->is_dead) continue;
      const Time start = lazuli::now();
      nodes_[message.to]->graph.on_message(peer(message.from), message.bytes);
      nodes_[message.to]->busy += lazuli::now() - start;
    }
    return has_any;
  }

  Time now_ = Time{} + 1s;
  std::deque<Message> queue_;
  std::deque<Message> stuck_;
  bool is_bulk_stuck_ = false;
  std::vector<std::unique_ptr<Node>> nodes_;
};

// All data moves as it otherwise does only if it has thunks, or if memory is short.
struct PacketHeaps : Heaps {
  explicit PacketHeaps(size_t count, size_t packet_bytes = 0, const std::vector<Header>& code = {kSpark})
      : Heaps(count, packet_bytes, code, false) {}
};

struct RegionHeaps : Heaps {
  explicit RegionHeaps(size_t count, size_t packet_bytes = 0) : Heaps(count, packet_bytes, {kSpark}, true) {}
};

inline int64_t word_of(Value value) {
  return value.is_immediate() ? value.payload() : static_cast<int64_t>(value.raw(0));
}

// Reads a list made by Node::list, up to `limit` cells, and returns how many it had.
inline int64_t read_list(Heaps::Node& node, Value list, int64_t limit = INT64_MAX) {
  heap::Handle rest = node.keep(list);
  int64_t length = 0;
  for (; length < limit; ++length) {
    const Value cell = node.force(rest.get());
    if (!cell.is_evaluated() || cell.is_immediate()) break;
    rest.set(cell.pointer(1));
    if (word_of(node.force(cell.pointer(0))) != Heaps::element(length)) break;
  }
  return length;
}

}  // namespace lazuli::graph
