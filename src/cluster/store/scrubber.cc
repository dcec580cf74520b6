#include "cluster/store/scrubber.hh"

#include <spdlog/spdlog.h>

namespace skein {

Scrubber::Pass Scrubber::new_pass() {
  Pass pass{store_.list()};
  std::erase_if(pass.unread, [](const ObjectInfo& info) { return info.key.name == kTombstone; });
  return pass;
}

void Scrubber::step(bool at_once) {
  if (must_stop_() || (!at_once && scheduler_.now() < next_slice_)) return;
  if (!pass_ && scheduler_.now() >= next_pass_) pass_ = new_pass();
  if (!pass_) {
    if (!at_once) return;
    Pass newest = new_pass();
    read_slice(newest);
  } else if (read_slice(*pass_)) {
    pass_.reset();
    next_pass_ = scheduler_.now() + kBetweenPasses;
  }
  next_slice_ = scheduler_.now() + kBetweenSlices;
}

bool Scrubber::read_slice(Pass& pass) {
  for (uint64_t spent = 0; !pass.unread.empty();) {
    if (spent >= slice_bytes_ || must_stop_()) return false;
    const ObjectKey& key = pass.unread.back().key;
    try {
      if (!pass.reader) {
        spent += kBytesPerObject;
        pass.reader = store_.open(key);
      }
      const size_t bytes = pass.reader->next().size();
      spent += bytes;
      if (bytes > 0) continue;
      store_.confirm(pass.reader->info());
    } catch (const StoreError& error) {
      spdlog::debug("{}", error.what());  // It has gone, or the store has noted its damage.
    } catch (const std::system_error&) {
      pass.reader.reset();
      if (!store_.is_removed(key.run)) throw;
    }
    pass.reader.reset();
    pass.unread.pop_back();
  }
  return true;
}

}  // namespace skein
