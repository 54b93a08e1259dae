// Publishes modules, in two steps: see Note [Two steps]. One thread. All throw StoreError.
//
//     first:   check -> decide the name's owner -> reserve the lowest number that is undecided
//     second:  check -> announce -> admit again -> decide the number's content -> write the version
//
// A client whose number has gone to other content begins again, so a push that fails may leave a gap.
// The modules of a package go through each step in turn, with one number. The last one stands for them all.
//
// A user's push announces itself, and is then admitted again. A change of that user is written, and then
// looks for announcements. So the push is refused, or the change finds it, and before returning either takes
// its number away or publishes it.
#pragma once

#include "store/records/decision.h"
#include "store/services/code_service.h"
#include "store/services/module_service.h"
#include "store/services/wall_clock.h"

namespace lazuli::store {

class PushService {
 public:
  PushService(Ledger& ledger, Quorum& quorum, Decider decider, CodeService& code, ModuleService& modules,
              WallClock clock)
      : ledger_(ledger),
        quorum_(quorum),
        decider_(decider),
        code_(code),
        modules_(modules),
        clock_(std::move(clock)) {}

  // The reply has the versions if they are published. Otherwise the first step's may have `next_number`. If
  // it has neither, another push came first, and the client begins again.
  Task<Reply> push(const net::Identity& identity, Asker asker, const Push& request);
  // Every push of the user that was admitted before the call has then landed, or never will.
  Task<> end_pushes(std::string user);

 private:
  Task<Program> check(const Asker& asker, const Push& request);
  Task<View> read_number(const std::string& name, uint64_t number);
  Task<Reply> reserve(const std::vector<ModuleRecord>& modules, const ModuleService::Lock& follows);
  Task<bool> has_rival(std::string name, uint64_t followed, uint64_t number, const ModuleRecord& own);
  void require_one_package(const ModuleRecord& file);
  bool is_overtaken(const ModuleService::Lock& follows);
  Task<Reply> publish(const net::Identity& identity, const std::vector<ModuleRecord>& modules);
  // Proposes the content for the module's number, and publishes the module if its own was decided.
  Task<bool> conclude(const ModuleRecord& module, std::string content);

  Ledger& ledger_;
  Quorum& quorum_;
  Decider decider_;
  CodeService& code_;
  ModuleService& modules_;
  const WallClock clock_;
};

}  // namespace lazuli::store
