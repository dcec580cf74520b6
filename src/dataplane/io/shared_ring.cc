#include "dataplane/io/shared_ring.hh"

#include <sys/mman.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <system_error>

#include "base/errors.hh"

namespace skein {
namespace {

std::atomic_ref<uint32_t> status_of(char* slot) {
  return std::atomic_ref{reinterpret_cast<tpacket2_hdr*>(slot)->tp_status};
}

size_t bytes_in(const char* slot) {
  const auto& header = *reinterpret_cast<const tpacket2_hdr*>(slot);
  return std::min<size_t>(size_t{header.tp_mac} + header.tp_snaplen, SharedRing::kSlotBytes);
}

}  // namespace

SharedRing::Tally::Tally(pid_t readers_id, uint64_t most_bytes)
    : reader(readers_id), most_spilled_bytes(most_bytes) {
  pthread_mutexattr_t kind{};
  ::pthread_mutexattr_init(&kind);
  ::pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
  ::pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
  const int error = ::pthread_mutex_init(&freeing_lock, &kind);
  ::pthread_mutexattr_destroy(&kind);
  if (error != 0) throw std::system_error(error, std::generic_category(), "make a packet ring's lock");
}

SharedRing::SharedRing(int socket, int spill_file)
    : slots_(map(socket, size_t{kBlocks} * kBlockBytes)), tally_(map(spill_file, sizeof(Tally))) {}

SharedRing::Mapping SharedRing::map(int file, size_t bytes) {
  void* const pages = ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (pages == MAP_FAILED) throw_system_error("map a packet ring");
  return {pages, UnmapShared{bytes}};
}

void SharedRing::UnmapShared::operator()(void* pages) const noexcept { ::munmap(pages, bytes); }

char* SharedRing::slot_of(uint64_t number) const noexcept {
  const size_t place = number % kSlots;
  return static_cast<char*>(slots_.get()) + place / kSlotsPerBlock * kBlockBytes +
         place % kSlotsPerBlock * kSlotBytes;
}

bool SharedRing::has_come(uint64_t number) const noexcept {
  return number < tally().freed + kSlots && (status_of(slot_of(number)).load() & TP_STATUS_USER) != 0;
}

size_t SharedRing::copy(uint64_t number, Slot& into) const noexcept {
  const char* const slot = slot_of(number);
  const size_t size = bytes_in(slot);
  // GCC would copy a size that it knows to be this small with `rep movsq`, which is slow on cold lines.
  void* (*volatile const library_copy)(void*, const void*, size_t) = std::memcpy;
  library_copy(into.bytes.data(), slot, size);
  return size;
}

void SharedRing::prefetch(uint64_t number) const noexcept {
  const char* const slot = slot_of(number);
  for (size_t at = 64, size = bytes_in(slot); at < size; at += 64) __builtin_prefetch(slot + at);
}

// The kernel may fill a slot as soon as it is free. So all are marked first, and a second try can tell those
// that are still to be freed from those that have a new frame.
void SharedRing::free_before(uint64_t number) noexcept {
  constexpr uint32_t kToBeFreed = UINT32_MAX;
  Tally& counts = tally();
  if (number <= counts.freed) return;
  const int refusal = ::pthread_mutex_trylock(&counts.freeing_lock);
  if (refusal != 0 && refusal != EOWNERDEAD) return;
  if (refusal == EOWNERDEAD) ::pthread_mutex_consistent(&counts.freeing_lock);
  const uint64_t end = std::max<uint64_t>(number, counts.freeing);
  counts.freeing = end;
  for (uint64_t next = counts.marked; next < end; ++next)
    status_of(slot_of(next)).store(kToBeFreed, std::memory_order_release);
  counts.marked = end;
  for (uint64_t next = counts.freed; next < end; ++next) {
    const std::atomic_ref<uint32_t> status = status_of(slot_of(next));
    if (status.load(std::memory_order_relaxed) == kToBeFreed)
      status.store(TP_STATUS_KERNEL, std::memory_order_release);
  }
  counts.freed = end;
  ::pthread_mutex_unlock(&counts.freeing_lock);
}

}  // namespace skein
