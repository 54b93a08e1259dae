// Numbers the objects that are copied into the packet being made, and chooses those that get an address. Not
// thread-safe.
//
// Note [Landmarks]
// An address costs both nodes several times what copying the object does, at every collection too. Most
// objects never need one, since nothing but their parent is ever asked for. So an object is copied
// anonymously, and a second pointer to it in the same packet is its number there. Across packets, sharing is
// kept by:
//
//   landmarks     From the leaves up, an object gets an address once enough anonymous ones hang from it. So a
//                 later pointer into a tree or a list copies little before it meets what the reader has.
//   graphs        Landmarks can be walked round in a graph. So if a packet has much sharing, and is not all
//                 that there is, every object in it gets an address.
//   entry points  An object that has been sent gets an address when something new points to it.
//   wariness      A packet that keeps meeting what its reader has is going over old ground. It gives an
//                 address to everything that was sent before.
//
// So no object crosses a link more than about twice. A second copy is harmless: it is immutable, and any
// thunk below it has an address.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "code/object.h"
#include "graph/names/marks.h"
#include "graph/names/object_index.h"
#include "graph/names/scratch.h"

namespace lazuli::graph {

class Listing {
  struct Listed;

 public:
  // Numbers start at 1.
  static constexpr uint32_t kNoParent = 0;

  // Whether an evaluated object, which is no immediate, has been added.
  static bool has(Value object) {
    return object.header().has_marks() && has_mark(object.header(), Mark::Listed);
  }

  // Takes over the listing, for a loop that keeps it in registers, and gives it back at the end.
  class Stretch {
   public:
    // It may add so many objects.
    Stretch(Listing& listing, size_t objects)
        : listing_(listing), size_(listing.size()), listed_(listing.listed_.reserve(objects) - size_ - 1) {}
    Stretch(const Stretch&) = delete;
    Stretch& operator=(const Stretch&) = delete;
    ~Stretch() {
      listing_.listed_.set_end(listed_ + size_ + 1);
      listing_.repeats_ += repeats_;
    }

    [[nodiscard]] size_t size() const { return size_; }
    // Returns the number of an object that can be marked. It has Mark::Listed until finish().
    uint32_t add(Value object, Header header, uint32_t parent) {
      listed_[++size_] = {object, parent, weight_of(header.words())};
      set_mark(object, Mark::Listed);
      return size_;
    }
    // Uses up a number, for an object that cannot be listed.
    void skip() { listed_[++size_] = {}; }
    // Counts objects that hang from the last one, and have no number.
    void add_weight(size_t words) {
      listed_[size_].weight_words = weight_of(listed_[size_].weight_words + words);
    }
    // For a second pointer to a listed object: how many have been numbered since.
    size_t repeat(Value object) {
      ++repeats_;
      return size_ - listing_.number_of(object, size_);
    }

   private:
    Listing& listing_;
    size_t size_;
    Listed* listed_;
    size_t repeats_ = 0;
  };

  Listing() { clear(); }

  [[nodiscard]] size_t size() const { return listed_.size() - 1; }
  [[nodiscard]] size_t repeats() const { return repeats_; }

  // Turns Mark::Listed into Mark::Sent. Calls `name` with the number and the value of each object that is
  // to get an address, in order: the landmarks, or all that have none.
  template <typename Name>
  void finish(bool names_all, const Name& name) {
    if (!names_all) add_up_weights();
    for (uint32_t number = 1; number < listed_.size(); ++number) {
      const Listed& listed = listed_[number];
      if (listed.object.is_immediate()) continue;
      restore(listed);
      const bool is_chosen = names_all || listed.weight_words == kLandmarkWords;
      if (is_chosen && !has_mark(listed.object.header(), Mark::Named)) name(number, listed.object);
    }
    clear();
  }
  // Only changes the marks.
  void abandon();

 private:
  static constexpr size_t kLandmarkWords = 192;

  struct Listed {
    Value object;
    uint32_t parent = kNoParent;
    uint16_t weight_words = 0;
  };

  static uint16_t weight_of(size_t words) { return std::min(words, kLandmarkWords); }
  static void restore(const Listed& listed) {
    change_marks(listed.object, static_cast<uint64_t>(Mark::Sent), static_cast<uint64_t>(Mark::Listed));
  }
  // Among the first `size` objects.
  uint32_t number_of(Value object, size_t size);
  void add_up_weights();
  void clear();

  Scratch<Listed> listed_;
  // Of the first so many. A tree has no second pointers, so this is filled only when one is met.
  ObjectIndex numbers_;
  size_t indexed_ = 0;
  size_t repeats_ = 0;
};

}  // namespace lazuli::graph
