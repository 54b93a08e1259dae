// Finds the records in damaged SQLite files. SQLite itself reads nothing past a damaged header, schema or
// inner page, so this reads each leaf page for itself, and believes only the records' own checksums. It may
// also find records that were superseded or deleted, which lose to what took their place. One thread.
//
// It holds no file open between calls, so that deleting one gives its room back.
#pragma once

#include <filesystem>
#include <map>
#include <vector>

#include "store/records/disk.h"

namespace lazuli::store {

class SqliteSalvage : public Salvage {
 public:
  explicit SqliteSalvage(std::vector<std::filesystem::path> files) : files_(std::move(files)) {}

  std::vector<std::string> notes() override;
  std::optional<std::vector<Record>> next() override;
  [[nodiscard]] bool has_skipped() const override { return has_skipped_; }

 private:
  class Reader;

  // Of the file that is being read.
  struct Layout {
    uint64_t page_bytes = 0;
    uint64_t pages = 0;
    std::map<uint64_t, uint64_t> logged;  // Where the write-ahead log has the newest copy of each page.
    // Every page is read as the database has it, and then each that the log has.
    uint64_t next_page = 1;
    uint64_t next_logged = 1;
  };

  std::vector<std::filesystem::path> files_;  // The last is being read.
  std::optional<Layout> layout_;
  bool has_skipped_ = false;
};

}  // namespace lazuli::store
