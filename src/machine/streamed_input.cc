#include "machine/streamed_input.h"

#include <cerrno>
#include <system_error>

#include "base/error.h"
#include "machine/input.h"

namespace lazuli::machine {
namespace {

constexpr size_t kChunkBytes = size_t{64} << 10;
// Standard input may have no end.
constexpr size_t kMaxKeptBytes = size_t{1} << 30;

[[noreturn]] void fail_to_read() {
  throw Error("cannot read the input: {}", std::generic_category().message(errno));
}

}  // namespace

void StreamedInput::log(std::string_view text) { std::fwrite(text.data(), 1, text.size(), streams_.log); }

std::optional<std::string_view> StreamedInput::input_chunk(uint64_t number) {
  const Chunk& chunk = InputPiece(number).file == 0 ? of_input_ : of_file_;
  if (number != chunk.number) return std::nullopt;
  return chunk.bytes;
}

void StreamedInput::read(uint64_t number) {
  const InputPiece piece(number);
  if (piece.file == 0) {
    LAZULI_CHECK(number == (of_input_.number ? *of_input_.number + 1 : 0));
    if (number < kept_chunks_) return fill(of_input_, number, copy_.get());
    fill(of_input_, number, streams_.input);
    return keep(of_input_);
  }
  const InputFile& file = *streams_.files.at(piece.file - 1);
  if (piece.is_size()) {
    of_file_.bytes = InputPiece::of_size(file.size_bytes());
  } else {
    of_file_.bytes.resize(kChunkBytes);
    of_file_.bytes.resize(file.read(piece.index * kChunkBytes, of_file_.bytes));
  }
  of_file_.number = number;
}

void StreamedInput::fill(Chunk& chunk, uint64_t number, std::FILE* file) {
  chunk.bytes.resize(kChunkBytes);
  chunk.bytes.resize(std::fread(chunk.bytes.data(), 1, kChunkBytes, file));
  if (std::ferror(file) != 0) fail_to_read();
  chunk.number = number;
}

// A copy that cannot be made costs only the second run.
void StreamedInput::keep(const Chunk& chunk) {
  if (!may_keep_) return;
  if (!copy_) copy_.reset(std::tmpfile());
  may_keep_ = copy_ && kept_chunks_ * kChunkBytes < kMaxKeptBytes &&
              std::fwrite(chunk.bytes.data(), 1, chunk.bytes.size(), copy_.get()) == chunk.bytes.size() &&
              std::fflush(copy_.get()) == 0;
  kept_chunks_ = may_keep_ ? kept_chunks_ + 1 : 0;
  if (!may_keep_) copy_.reset();
}

bool StreamedInput::rewind() {
  if (!of_input_.number) return true;
  if (!may_keep_ || std::fseek(copy_.get(), 0, SEEK_SET) != 0) return false;
  may_keep_ = false;
  of_input_ = {};
  return true;
}

}  // namespace lazuli::machine
