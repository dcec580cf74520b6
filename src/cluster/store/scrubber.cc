#include "cluster/store/scrubber.hh"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace skein {

void Scrubber::find_unread() {
  must_look_ = true;
  unread_ = {};  // The listing may fail.
  unread_ = {store_.list_unread()};
  if (heed_damage()) unread_ = {store_.list_unread()};
  must_look_ = false;
  std::erase_if(failures_, [&](const auto& each) {
    return !std::binary_search(unread_.keys.begin(), unread_.keys.end(), each.first);
  });
}

void Scrubber::make_all_unread() {
  store_.set_sound_files({});
  is_reading_all_ = true;
  find_unread();
}

bool Scrubber::heed_damage() {
  const unsigned damage = store_.damage_count();
  if (is_reading_all_) damage_seen_ = damage;
  if (damage == damage_seen_ || scheduler_.now() < next_alarm_) return false;
  next_alarm_ = scheduler_.now() + kBetweenAlarms;
  store_.set_sound_files({});
  is_reading_all_ = must_look_ = true;
  return true;
}

void Scrubber::step() {
  if (must_look_) find_unread();
  has_unread() || is_reading_all_ ? read_slice(unread_) : step_slowly();
  if (heed_damage()) {
    find_unread();
    read_slice(unread_);
    heed_damage();
  }
  if (!is_reading_all_ || has_unread()) return;
  is_reading_all_ = false;
  daily_ = {};
  next_pass_ = scheduler_.now() + kBetweenPasses;
}

void Scrubber::step_lightly() {
  read_slice(unread_, slice_bytes_ / 16, [] { return false; });
}

void Scrubber::step_slowly() {
  if (must_stop_() || scheduler_.now() < next_slice_) return;
  if (daily_.keys.empty() && scheduler_.now() >= next_pass_) {
    for (const ObjectInfo& info : store_.list()) {
      if (info.key.name != kTombstone) daily_.keys.push_back(info.key);
    }
    next_pass_ = scheduler_.now() + kBetweenPasses;
  }
  read_slice(daily_);
  next_slice_ = scheduler_.now() + kBetweenSlices;
}

void Scrubber::read_slice(Pass& pass, uint64_t bytes, const std::function<bool()>& must_stop) {
  for (const uint64_t end = bytes_read_ + bytes; !pass.keys.empty() && bytes_read_ < end && !must_stop();) {
    const ObjectKey& key = pass.keys.back();
    try {
      if (!pass.reader) {
        bytes_read_ += kBytesPerObject;
        failures_.erase(key);
        pass.changed = store_.last_change(key);
        pass.reader = store_.open_from_disk(key);
      }
      const size_t block = pass.reader->next().size();
      bytes_read_ += block;
      if (block > 0) continue;
      store_.confirm(pass.reader->info());
      store_.note_sound(key, pass.changed);
    } catch (const StoreError& error) {
      spdlog::debug("{}", error.what());  // It has gone, or the store has noted its damage.
    } catch (const std::system_error& error) {
      if (store_.last_change(key)) failures_[key] = error.what();
    }
    pass.reader.reset();
    pass.keys.pop_back();
  }
  if (pass.reader) pass.reader->let_go();
}

}  // namespace skein
