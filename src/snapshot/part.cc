#include "snapshot/part.h"

#include "code/loader.h"
#include "graph/snapshots/reliance.h"
#include "machine/registers.h"
#include "snapshot/experience.h"
#include "snapshot/heap_writer.h"
#include "snapshot/memo_entries.h"
#include "snapshot/shared_arrays.h"
#include "snapshot/stored_strings.h"
#include "snapshot/work.h"

namespace lazuli::snapshot {
namespace {

// Raise it too if a fix of the runtime changes any value, since an older snapshot could hold the wrong one.
constexpr uint32_t kFormatVersion = 13;

// A simulation must repeat, but what a part compresses to depends on where objects lie, and on the dead words
// of stacks. So it is filled up to a size that depends on neither.
std::string padding(size_t written_bytes, size_t plain_bytes) {
  const size_t bytes = 2048 + std::min(plain_bytes, (size_t{16} << 10) + plain_bytes / 2);
  std::string zeros(bytes - std::min(bytes, written_bytes), 0);
  return zeros;
}

wire::Summary summarise(const graph::Reliance& reliance, bool has_loss) {
  wire::Summary summary;
  summary.set_has_gap(reliance.has_gap() || has_loss);
  for (const net::Peer& peer : reliance.sources()) summary.add_sources(peer.bytes());
  for (const net::Peer& peer : reliance.deserted()) summary.add_deserted(peer.bytes());
  return summary;
}

}  // namespace

std::string formats_name() {
  return fmt::format("formats {} {} {:.16};", kFormatVersion, code::kBlockVersion,
                     Hash::of(machine::stubs()).hex());
}

Hash fingerprint_of(std::span<const Hash> blocks) {
  ByteWriter out;
  out.sized(formats_name());
  for (const Hash& block : blocks) {
    out.hash(block);
    const auto [address, first_slot] = code::Loader::instance().place_of(block);
    out.varint(address);
    out.varint(first_slot);
  }
  return Hash::of(out.view());
}

wire::Summary write_part(const Run& run, const Extras& extras, Recollection last, const blob::Sink& sink) {
  std::optional<graph::CrossingsWriter> crossings;
  HeapWriter heap(
      run.machine,
      [&](Value remote) {
        const auto found = extras.replacements.find(remote.bits);
        return found != extras.replacements.end() ? found->second : crossings.value().replace(remote);
      },
      last, run.threads());
  crossings.emplace(run.global_heap.innards(), [&](Value value) { return heap.keep(value); });
  for (heap.trace(); keep_tasks(run.machine, run.scheduler, heap);) heap.trace();
  // What only recipes reach is not needed while nothing else is missing.
  wire::Summary summary = summarise({run.global_heap.innards(), heap.remotes()}, heap.has_loss());
  // It may be only the garbage of intact tracts that lacks a value.
  if (summary.has_gap() && !last.plain.empty()) {
    last.plain.clear();
    return write_part(run, extras, last, sink);
  }
  if (summary.has_gap() || extras.has_lost_peer) crossings->keep_all_routes();
  size_t imports = 0;
  do {
    for (heap.trace(); imports < heap.remotes().size(); heap.trace()) {
      while (imports < heap.remotes().size()) crossings->add_import(heap.remotes()[imports++]);
    }
  } while (keep_tasks(run.machine, run.scheduler, heap));

  std::atomic<size_t> written = 0;
  const auto count = [&](std::string_view frame) {
    written += frame.size();
    sink(frame);
  };
  blob::Output out(count, last.catalogue, extras.epoch, run.threads());
  const std::string work = write_work(run.machine, run.scheduler, extras.sparks, heap);
  const std::string links = crossings->finish();
  const std::string experience = write_experience(run.global_heap.innards(), run.scheduler.grains());
  const MemoWriter entries(run.machine, heap, extras.is_restored);
  const std::string arrays = write_shared_arrays(run.global_heap.innards(), heap);
  const std::string strings = write_stored_strings(run.machine, heap);
  out.write_sized(run.fingerprint.view());
  out.write_sized(write_files(heap));
  out.write_sized(extras.board);
  out.write_sized(extras.log);
  out.write_sized(experience);
  out.write_sized(entries.index());
  out.write_sized(arrays);
  out.write_sized(strings);
  out.write_sized(work);
  out.write_sized(links);
  summary.set_heap_bytes(heap.write(out, [&] { entries.write_blobs(out); }));
  summary.set_memo_bytes(entries.group_bytes());
  summary.set_spilled_bytes(heap.spilled_bytes());
  if (run.machine.counts_safe_points())
    sink(padding(written, summary.heap_bytes() + work.size() + links.size() + extras.log.size() +
                              experience.size() + arrays.size() + strings.size() + entries.bytes()));
  for (const auto& [file, bytes] : last.catalogue.file_bytes) {
    if (file != extras.epoch) summary.add_bases(file);
  }
  summary.set_recollection(last.save());
  return summary;
}

PartLoader::PartLoader(const Run& run, blob::Stock& stock, const wire::Split& split)
    : run_(run), stock_(stock), split_(split), in_(stock, run.threads()) {
  if (in_.read_sized() != run.fingerprint.view())
    throw Error("it was written in other formats, or with other code");
  files_ = read_files(in_.read_sized());
  for (std::string_view* section :
       {&board_, &log_, &experience_, &entries_, &arrays_, &strings_, &work_, &crossings_})
    *section = in_.read_sized();
}

void PartLoader::survey(bool spills) {
  if (heap_) return;
  heap_.emplace(run_.machine, in_, spills,
                Split{{split_.annex_bytes().begin(), split_.annex_bytes().end()}, split_.own_keeper()});
}

LoadedPart PartLoader::load(graph::CrossingsJoiner& joiner, Time now) {
  const bool is_annex = split_.own_keeper() > 0;
  if (!is_annex) map_files(run_.machine, files_);
  LoadedHeap heap = heap_.value().load();
  for (const auto& [name, keeper, value] : heap.shared_lots) {
    const net::Peer writer = net::Peer::from_bytes(split_.writer());
    const net::Peer other = net::Peer::from_bytes(split_.keepers(is_annex ? 0 : static_cast<int>(keeper)));
    is_annex ? joiner.export_lot(writer, name, value, other) : joiner.import_lot(writer, name, value, other);
  }
  if (is_annex) {
    run_.machine.heap().collect(/*major=*/true);
    return {};
  }
  load_memo_entries(run_.machine, entries_, heap, in_);
  in_.finish();
  load_experience(run_.global_heap.innards(), run_.scheduler.grains(), experience_);
  run_.machine.board().hear(board_);
  joiner.add_part(crossings_, heap.values, heap.stand_ins);
  load_shared_arrays(run_.global_heap.innards(), arrays_, heap, joiner);
  load_stored_strings(run_.machine, strings_, heap);
  load_work(run_.machine, run_.scheduler, work_, heap, now);
  heap.recollection.catalogue = stock_.catalogue(in_.key());
  return {std::string(log_), std::move(heap.recollection)};
}

}  // namespace lazuli::snapshot
