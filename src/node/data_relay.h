// Passes a run's stored data down its tree, so that a cold cluster reads it from the store only once.
// Protocol logic, on one thread.
//
// A node that lacks a chunk asks its parent, which answers from its cache, or asks its own parent in turn.
// The root only answers from its cache. A node asks only an ancestor, and never waits for another run's
// request, so waits form no cycle. Whoever gets nothing, in time, that matches the hash reads its own from
// the store. A request names data by its place in the run's spec, so it reaches nothing that the job was not
// given.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "node/context.h"
#include "node/job_tree.h"

namespace lazuli::node {

class DataRelay {
 public:
  // A parent that takes longer is asked no more.
  static constexpr Duration kPatience = 2s;

  DataRelay(const Context& context, RunId run, const wire::Spec& spec, const JobTree& tree)
      : context_(context), run_(run), spec_(spec), tree_(tree) {}

  // `data` counts the spec's from 0. It may call `done` at once, or never if the run ends.
  void ask(uint32_t data, const std::string& hash, DataCache::Done done);

  // These two throw Error on a malformed message.
  void on_want(const net::Peer& from, const wire::DataChunk& want);
  void on_chunk(const wire::DataChunk& chunk);
  void on_peer_lost(const net::Peer& peer);
  // Returns when to call it again.
  Time step(Time now);

  [[nodiscard]] uint64_t bytes_sent() const { return bytes_sent_; }

 private:
  using Name = std::pair<uint32_t, std::string>;
  struct Request {
    net::Peer asked;
    Time deadline = kNever;  // Until the next step.
    std::vector<DataCache::Done> waiting;
  };

  [[nodiscard]] const store::DataVersion& data_of(const wire::DataChunk& chunk) const;
  void give_up();

  const Context& context_;
  RunId run_;
  const wire::Spec& spec_;
  const JobTree& tree_;
  std::map<Name, Request> requests_;
  std::optional<net::Peer> failed_parent_;
  uint64_t bytes_sent_ = 0;
};

}  // namespace lazuli::node
