#include "store/encoding.h"

#include <absl/strings/ascii.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include <algorithm>
#include <set>

#include "base/bytes.h"
#include "store/limits.h"
#include "store/rows.h"
#include "store/store_error.h"

namespace lazuli::store {
namespace {

void check_size(std::string_view what, uint64_t bytes, uint64_t limit) {
  if (bytes > limit) refuse("{} {} bytes, and the limit is {}", what, bytes, limit);
}

// U+0080 to U+009F are such too.
bool has_control_character(std::string_view text) {
  const auto is_wide_control = [](uint8_t first, uint8_t second) {
    return first == 0xc2 && second >> 5 == 4;
  };
  return std::ranges::any_of(text, absl::ascii_iscntrl) ||
         std::ranges::adjacent_find(text, is_wide_control) != text.end();
}

void check_shape(const Manifest& input) {
  check_size("the input has", input.size_bytes(), kMaxInputBytes);
  const uint64_t chunked_bytes = input.size_bytes() - input.tail().size();
  if (input.tail().size() > std::min<uint64_t>(kMaxTailBytes, input.size_bytes()) ||
      static_cast<uint64_t>(input.chunks_size()) != (chunked_bytes + kChunkBytes - 1) / kChunkBytes) {
    refuse("the input's manifest is malformed");
  }
  for (const std::string& chunk : input.chunks()) {
    if (chunk.size() != sizeof(Hash)) refuse("the input's manifest is malformed");
  }
  uint64_t left_bytes = input.size_bytes();
  size_t name_bytes = 0;
  for (const AttachedFile& file : input.files()) {
    if (file.size_bytes() > left_bytes) refuse("the input's manifest is malformed");
    left_bytes -= file.size_bytes();
    name_bytes += file.name().size() + 1;
  }
  check_size("the files' names have", name_bytes, kMaxArgumentBytes);
}

// All other bytes that are hashed here begin with a length, and no length is written like this.
Hash with_kernels(const Hash& plain, const Program& program) {
  if (program.kernels().empty()) return plain;
  ByteWriter out;
  out.word(UINT64_MAX);
  out.word(UINT64_MAX);
  out.hash(plain);
  for (const Kernel& kernel : program.kernels()) {
    out.sized(kernel.name());
    out.sized(kernel.module());
  }
  return Hash::of(out.view());
}

// Likewise.
Hash with_seed(const Hash& plain, const Program& program) {
  if (program.seed() == 0) return plain;
  ByteWriter out;
  out.word(UINT64_MAX);
  out.word(UINT64_MAX - 2);
  out.hash(plain);
  out.word(static_cast<uint64_t>(program.seed()));
  return Hash::of(out.view());
}

// Likewise.
Hash with_feeds(const Hash& plain, const Commit& commit) {
  if (commit.feeds().empty()) return plain;
  ByteWriter out;
  out.word(UINT64_MAX);
  out.word(UINT64_MAX - 1);
  out.hash(plain);
  for (const Feed& feed : commit.feeds()) {
    out.sized(feed.name());
    out.sized(feed.job());
    out.sized(feed.path());
  }
  return Hash::of(out.view());
}

void check_data_name(const std::string& name) {
  check_size("the name has", name.size(), kMaxKeyBytes);
  if (name.empty() || name.find('=') != std::string::npos || has_control_character(name))
    reject("a name for data cannot be empty, or contain = or a control character");
}

void check_feeds(const Commit& commit) {
  std::set<std::string_view> names;
  for (const DataVersion& data : commit.data()) names.insert(data.name());
  for (const Feed& feed : commit.feeds()) {
    check_data_name(feed.name());
    check_size("the path has", feed.path().size(), kMaxPathBytes);
    if (feed.job().size() != sizeof(Hash) || !names.insert(feed.name()).second)
      refuse("the job's data is malformed");
  }
}

}  // namespace

std::string encode_alike(const google::protobuf::MessageLite& message) {
  std::string bytes;
  {
    google::protobuf::io::StringOutputStream sink(&bytes);
    google::protobuf::io::CodedOutputStream out(&sink);
    out.SetSerializationDeterministic(true);
    message.SerializeToCodedStream(&out);
  }
  return bytes;
}

Hash program_hash(const Program& program) {
  ByteWriter out;
  for (const Source& source : program.sources()) {
    out.sized(source.module());
    out.sized(source.file_name());
    out.sized(source.text());
  }
  return with_seed(with_kernels(Hash::of(out.view()), program), program);
}

Hash job_id(std::string_view user, const Commit& commit) {
  const auto marked = [&](const Hash& hash) { return commit.has_rows() ? sweep_id(hash) : hash; };
  if (commit.origin().empty()) return marked(content_of(user, commit));
  ByteWriter out;
  // No other id is the hash of bytes that begin so, since a user's name is never empty.
  out.sized("");
  out.sized(user);
  out.sized(commit.key());
  out.sized(commit.origin());
  return marked(Hash::of(out.view()));
}

Hash content_of(std::string_view user, const Commit& commit) {
  ByteWriter out;
  if (commit.has_rows()) {
    // As in job_id, which has a user's name next.
    out.sized("");
    out.sized("");
    out.sized(commit.rows().SerializeAsString());
  }
  out.sized(user);
  out.sized(commit.key());
  // File names are left out, so that the same program names the same job from any folder.
  out.varint(commit.program().sources_size());
  for (const Source& source : commit.program().sources()) out.sized(source.text());
  out.varint(commit.arguments_size());
  for (const std::string& argument : commit.arguments()) out.sized(argument);
  out.sized(commit.input().tail());
  for (const std::string& chunk : commit.input().chunks()) out.sized(chunk);
  for (const AttachedFile& file : commit.input().files()) out.sized(file.SerializeAsString());
  for (const DataVersion& data : commit.data()) {
    out.sized(data.name());
    out.varint(data.version());
  }
  return with_feeds(with_seed(with_kernels(Hash::of(out.view()), commit.program()), commit.program()),
                    commit);
}

void check_limits(const Program& program) {
  if (program.sources().empty()) refuse("the program has no modules");
  if (static_cast<size_t>(program.sources_size()) > kMaxModules) {
    refuse("the program has {} modules, and the limit is {}", program.sources_size(), kMaxModules);
  }
  check_size(program.kernels().empty() ? "the program has" : "the program and its kernels have",
             program.ByteSizeLong(), kMaxSourceBytes);
}

void check_limits(const Commit& commit) {
  check_limits(commit.program());
  size_t argument_bytes = 0;
  for (const std::string& argument : commit.arguments()) argument_bytes += argument.size() + 1;
  check_size("the arguments have", argument_bytes, kMaxArgumentBytes);
  check_size("the key has", commit.key().size(), kMaxKeyBytes);
  check_size("the label has", commit.label().size(), kMaxKeyBytes);
  check_shape(commit.input());
  if (commit.has_rows()) check_shape(commit.rows());
  if (const size_t names = commit.data_size() + commit.feeds_size(); names > kMaxDataOfJob)
    refuse("the job has {} names of data, and the limit is {}", names, kMaxDataOfJob);
  check_feeds(commit);
  if (std::ranges::count(commit.data(), 0U, &DataVersion::version) > 0)
    refuse("the job's data has no version");
}

void check_limits(const DataRequest::Put& put) {
  check_data_name(put.name());
  check_shape(put.manifest());
}

}  // namespace lazuli::store
