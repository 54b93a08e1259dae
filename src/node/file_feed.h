// Gets one worker the node's copies of the files that it reads whole: see Note [Copies of stored data]. One
// thread.
#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "node/context.h"
#include "node/data_shelf.h"

namespace lazuli::node {

class FileFeed {
 public:
  FileFeed(const Context& context, const wire::Spec& spec, bool is_seed)
      : context_(context), spec_(spec), is_seed_(is_seed) {}

  // For Notice.wants_file. Throws Error if no honest worker would say it.
  void fetch(const wire::Notice::WantsFile& notice, Time now);
  // The run's sparks will probably read the file, which is a place in the spec. Throws Error if there is
  // none.
  void expect(uint32_t data, Time now);

  // Gives the worker what has come, and tells it whether more is on its way. Returns whether it has said
  // anything.
  bool serve(WorkerLink& worker, Time now);
  [[nodiscard]] bool is_due() const;

  // Of these files: to other nodes, and from the store.
  [[nodiscard]] uint64_t bytes_sent() const { return sum(&DataShelf::Wish::bytes_sent); }
  [[nodiscard]] uint64_t bytes_from_store() const { return sum(&DataShelf::Wish::bytes_from_store); }

 private:
  struct File {
    std::shared_ptr<DataShelf::Wish> wish;
    bool is_owed = false;  // The worker waits for an answer.
  };

  [[nodiscard]] const store::DataVersion& version_of(uint32_t data) const;
  File& renew_wish(uint32_t data, DataShelf::Wish::Need need);
  [[nodiscard]] bool is_fetching() const;
  [[nodiscard]] uint64_t sum(uint64_t DataShelf::Wish::* counter) const;

  const Context& context_;
  const wire::Spec& spec_;
  bool is_seed_;
  std::map<uint32_t, File> files_;
  uint64_t given_bytes_ = 0;
  bool told_is_fetching_ = false;
};

}  // namespace lazuli::node
