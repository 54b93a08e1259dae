// Writes to a majority of the replicas, and reads from one. Any replica can do both. One thread.
//
//                   two have synced                both are still in the life that synced
//     write to all -----------------> confirm ------------------------------------------> done
//          | two have failed             | two have failed, or begun a new life
//          +-----------------------------+------------------------------------------> unknown
//
// Without the second round, one replica could acknowledge, lose its disk and merge from both peers, all
// before the other has the record. The "majority" would then be one copy.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "store/records/merger.h"
#include "store/rpc/turnstile.h"

namespace lazuli::store {

// The best of what at least two replicas hold for some keys.
struct View {
  std::map<std::string, Record> records;
  std::vector<Standing> answers;
  // For each answer, the records in it. Bulky ones are there only as summaries.
  std::vector<std::vector<Record>> held;
  // The checksums of those that are known to have been on two replicas at once.
  std::set<std::string> shared;

  void add(Record record);
  // What the read would have seen if that answer had been too late. It keeps the hints.
  [[nodiscard]] View without(size_t answer) const;
  [[nodiscard]] bool has_full_disk() const;
  // As in DiskNote: the highest among the answers.
  [[nodiscard]] uint64_t loss_alarm() const;

  [[nodiscard]] const Record* find(Kind kind, const Hash& folder) const;
  template <typename Message>
  [[nodiscard]] std::optional<Message> get(Kind kind, const Hash& folder) const {
    const Record* record = find(kind, folder);
    if (record == nullptr) return std::nullopt;
    return decode<Message>(record->value());
  }
  // Whether it includes every acknowledged write. A witness is a life that began before any such write.
  [[nodiscard]] bool certain(const google::protobuf::RepeatedField<uint64_t>& witnesses = {}) const;
  // Likewise for the tombstones of jobs, and for users' records: see Note [Handing over].
  [[nodiscard]] bool has_every_removal(const google::protobuf::RepeatedField<uint64_t>& witnesses = {}) const;
  // Each throws StoreError (kUnavailable).
  void require_certain(const google::protobuf::RepeatedField<uint64_t>& witnesses = {}) const;
  void require_room() const;
};

[[noreturn]] void throw_uncertain();

class Quorum {
 public:
  Quorum(Rpc& rpc, const Peers& peers, Vetting& vetting, Ledger& ledger, Merger& merger, Rule broken)
      : rpc_(rpc), peers_(peers), vetting_(vetting), ledger_(ledger), merger_(merger), broken_(broken) {}

  // Throws StoreError (kUnknown): the records may be on any of the replicas, and may yet spread.
  Task<> write(std::vector<Record> records);
  Task<> write(Record record);
  // Makes what a read saw safe to report. It costs no fsync where it is stored already. Beside a full disk,
  // it leaves out what has been at a majority before.
  Task<> write_back(const View& view);
  // Likewise for this replica's own records, after catching up: a failed write may have left one here alone.
  Task<> write_back(const std::vector<Record>& summaries);
  // Throws StoreError (kUnavailable).
  Task<View> read(std::vector<std::string> keys);
  // Likewise, but it waits a moment for the third answer.
  Task<View> read_from_all(std::vector<std::string> keys);
  // Likewise, unless two answers have every key. The records have no values.
  Task<View> read_summaries(std::vector<std::string> keys);
  // For a write-once record: any intact copy, this replica's if it has one. Nothing means that it is
  // certainly absent. Throws StoreError (kUnavailable).
  Task<std::optional<Record>> fetch(std::string key);

  // Asks one replica, with a greeting: see vetting.h. It fails if that one does not count.
  Task<Reply> call(size_t replica, Request request);

  Task<Reply> answer_write(Records& records);
  Reply answer_read(const Keys& keys);

  [[nodiscard]] Rule broken() const { return broken_; }
  [[nodiscard]] bool lacks_third() const;
  Executor& executor() { return rpc_.executor(); }
  [[nodiscard]] Time now() const { return rpc_.executor().now(); }

 private:
  struct Write;
  struct Read;
  enum class Want : uint8_t { kCertainty, kEveryAnswer, kSummaries };

  Task<View> ask_all(std::vector<std::string> keys, Want want);
  Task<> await_room_for_chunk();
  Task<> await_sync(std::shared_ptr<Write> write, size_t replica, Future<Reply> call);
  Task<> confirm(std::shared_ptr<Write> write, size_t replica, uint32_t round);
  Task<> await_records(std::shared_ptr<Read> read, Task<Reply> answer);

  Rpc& rpc_;
  const Peers& peers_;
  Vetting& vetting_;
  Ledger& ledger_;
  Merger& merger_;
  const Rule broken_;
  Turnstile chunk_turns_{rpc_.executor(), 1};
};

}  // namespace lazuli::store
