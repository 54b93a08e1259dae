#include "graph/packets/images.h"

#include <algorithm>
#include <utility>

namespace lazuli::graph {
namespace {

constexpr size_t kMaxImages = 16;
constexpr Duration kLifetime = 1s;

}  // namespace

void Images::add(Image image) {
  images_.push_back(std::move(image));
  size_t bytes = 0;
  for (const Image& kept : images_) bytes += kept.bytes.size();
  while (images_.size() > kMaxImages || bytes > limit_bytes_) {
    bytes -= images_.front().bytes.size();
    images_.erase(images_.begin());
  }
}

const Images::Image* Images::use(Address root, Time now) {
  const auto found =
      std::ranges::find(images_, root, [](const Image& image) { return image.addresses.front(); });
  if (found == images_.end()) return nullptr;
  found->used_at = now;
  return &*found;
}

Time Images::step(Time now) {
  std::erase_if(images_, [&](const Image& image) { return now >= image.used_at + kLifetime; });
  return images_.empty() ? kNever
                         : std::ranges::min_element(images_, {}, &Image::used_at)->used_at + kLifetime;
}

}  // namespace lazuli::graph
