// What a client knows of the store's pushes. One thread.
//
// A choice is a plain function of the catalogue. If it needs a fact that has not been fetched, the question
// is noted and Unanswered is thrown. The client then asks all the questions so far, and chooses again from
// the start. So the final choice rests on one reply, and a push that lands meanwhile cannot split it.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "packages/manifest.h"

namespace lazuli::packages {

struct Unanswered : std::exception {};

class Catalogue {
 public:
  [[nodiscard]] const Questions& questions() const { return questions_; }
  // It answers questions(). Pointers to manifests last until the next call. Throws Error if it is malformed.
  void learn(Answers answers);

  // Notes a question without waiting for it, to save a round trip.
  void foresee(const std::string& name, uint64_t version = 0);

  // All of these may throw Unanswered.
  // The push that has this version of the module or seal, if there is one. Version 0 is the newest.
  const Manifest* push_of(const std::string& name, uint64_t version = 0);
  // The newest push of each user's package of that name.
  std::vector<const Manifest*> namesakes(const std::string& package);
  bool is_in_library(const std::string& module);
  const std::string& user();

 private:
  const Answers::Answer& answer(const std::string& name, uint64_t version);

  std::map<std::pair<std::string, uint64_t>, int> places_;
  Questions questions_;
  Answers answers_;
};

// Takes all the steps that can be taken, so that their questions are asked together, and then throws
// Unanswered if any did. A step may append to `items`.
void for_each_answered(const auto& items, const auto& step) {
  bool is_complete = true;
  for (size_t i = 0; i < static_cast<size_t>(items.size()); ++i) {
    try {
      step(items[i]);
    } catch (const Unanswered&) {
      is_complete = false;
    }
  }
  if (!is_complete) throw Unanswered();
}

}  // namespace lazuli::packages
