#include "snapshot/part.h"

#include "code/loader.h"
#include "graph/snapshots/reliance.h"
#include "machine/registers.h"
#include "snapshot/experience.h"
#include "snapshot/heap_loader.h"
#include "snapshot/heap_writer.h"
#include "snapshot/work.h"

namespace lazuli::snapshot {
namespace {

// Raise it too if a fix of the runtime changes any value, since an older snapshot could hold the wrong one.
constexpr uint32_t kFormatVersion = 8;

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
  out.write_sized(run.fingerprint.view());
  out.write_sized(extras.board);
  out.write_sized(extras.log);
  out.write_sized(write_experience(run.global_heap.innards(), run.scheduler.grains()));
  out.write_sized(work);
  out.write_sized(links);
  summary.set_heap_bytes(heap.write(out));
  if (run.machine.counts_safe_points())
    sink(padding(written, summary.heap_bytes() + work.size() + links.size() + extras.log.size()));
  for (const auto& [file, bytes] : last.catalogue.file_bytes) {
    if (file != extras.epoch) summary.add_bases(file);
  }
  summary.set_recollection(last.save());
  return summary;
}

LoadedPart load_part(const Run& run, blob::Stock& stock, bool spills, graph::CrossingsJoiner& joiner,
                     Time now) {
  blob::Input in(stock, run.threads());
  if (in.read_sized() != run.fingerprint.view())
    throw Error("it was written in other formats, or with other code");
  const std::string_view board = in.read_sized();
  std::string log(in.read_sized());
  load_experience(run.global_heap.innards(), run.scheduler.grains(), in.read_sized());
  const std::string_view work = in.read_sized();
  const std::string_view crossings = in.read_sized();
  LoadedHeap heap = load_heap(run.machine, in, spills);
  in.finish();
  run.machine.board().hear(board);
  joiner.add_part(crossings, heap.values, heap.stand_ins);
  load_work(run.machine, run.scheduler, work, heap, now);
  heap.recollection.catalogue = stock.catalogue(in.key());
  return {std::move(log), std::move(heap.recollection)};
}

}  // namespace lazuli::snapshot
