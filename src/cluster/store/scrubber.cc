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
  if (pass_ && !is_in_a_hurry_) {
    read_on(slice_bytes_);
  } else if (!pass_ && at_once) {
    Pass newest = new_pass();
    read(newest, slice_bytes_);
  }
  if (!is_in_a_hurry_ && store_.damage_count() > damage_seen_) {
    pass_ = new_pass();
    is_in_a_hurry_ = true;
  }
  if (is_in_a_hurry_) {
    read_on(at_once ? UINT64_MAX : kSlicesInAHurry * slice_bytes_);
    is_in_a_hurry_ = pass_.has_value();
    damage_seen_ = store_.damage_count();
  }
  next_slice_ = scheduler_.now() + kBetweenSlices;
}

void Scrubber::read_on(uint64_t bytes) {
  if (!read(pass_.value(), bytes)) return;
  pass_.reset();
  next_pass_ = scheduler_.now() + kBetweenPasses;
}

bool Scrubber::read(Pass& pass, uint64_t bytes) {
  for (uint64_t spent = 0; !pass.unread.empty();) {
    if (spent >= bytes || must_stop_()) return false;
    const ObjectKey& key = pass.unread.back().key;
    try {
      if (!pass.reader) {
        spent += kBytesPerObject;
        pass.reader = store_.open(key);
      }
      const size_t block = pass.reader->next().size();
      spent += block;
      if (block > 0) continue;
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
