#include "table/sheet.h"

#include <utility>

namespace lazuli::table {
namespace {

constexpr size_t kOverheadBytes = sizeof(Sheet) + 2 * sizeof(std::string);

}  // namespace

Sheet::Sheet(Stock& stock, size_t capacity_bytes) : stock_(stock) {
  bytes_->reserve(capacity_bytes);
  stock_.bytes += bytes_->capacity() + kOverheadBytes;
}

Sheet::Sheet(Stock& stock, std::string bytes) : stock_(stock) {
  *bytes_ = std::move(bytes);
  stock_.bytes += bytes_->capacity() + kOverheadBytes;
}

void Sheet::release() {
  if (bytes_) stock_.bytes -= bytes_->capacity() + kOverheadBytes;
  bytes_.reset();
}

bool Sheet::move_to_disk() {
  if (!extent_ && stock_.disk != nullptr) extent_ = stock_.disk->write(*bytes_);
  if (extent_) release();
  return extent_.has_value();
}

std::shared_ptr<const std::string> Sheet::read() const {
  if (!extent_) return bytes_;
  if (stock_.borrowed_bytes > stock_.limit_bytes) return nullptr;
  const std::shared_ptr<std::string> bytes(
      new std::string(extent_->bytes(), '\0'), [&stock = stock_](std::string* copy) {
        stock.borrowed_bytes -= std::unique_ptr<std::string>(copy)->size();
      });
  stock_.borrowed_bytes += bytes->size();
  return extent_->read(bytes->data()) ? bytes : nullptr;
}

}  // namespace lazuli::table
