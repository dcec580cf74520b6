#include "base/huge_array.hh"

#include <sys/mman.h>

#include <algorithm>

#include "base/errors.hh"
#include "base/spare_pages.hh"
#include "base/thread_pool.hh"

namespace skein {
namespace {

constexpr size_t kHugePage = size_t{2} << 20;

}  // namespace

void Unmap::operator()(void* pages) const noexcept { spare_pages().give({static_cast<char*>(pages), bytes}); }

void advise_huge(void* start, size_t bytes) {
  if (std::align(kHugePage, kHugePage, start, bytes) != nullptr)
    ::madvise(start, bytes / kHugePage * kHugePage, MADV_HUGEPAGE);
}

void fault_in(void* start, size_t bytes) {
  constexpr size_t kPage = 4096, kShare = 4 * kHugePage;
  auto* const pages = static_cast<volatile char*>(start);
  ThreadPool{1, setup_threads(bytes / kShare)}.run(
      (bytes + kShare - 1) / kShare, [&](size_t share, unsigned) {
        for (size_t at = share * kShare; at < std::min(bytes, (share + 1) * kShare); at += kPage)
          pages[at] = 0;
      });
}

std::unique_ptr<void, Unmap> map_huge(size_t bytes) {
  const bool huge = bytes >= kHugePage / 2;
  bytes = huge ? (bytes + kHugePage - 1) / kHugePage * kHugePage : std::max<size_t>(bytes, 1);
  if (const std::span<char> spare = spare_pages().take(bytes); !spare.empty())
    return {spare.data(), Unmap{spare.size()}};
  void* const pages =
      ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (pages == MAP_FAILED) throw_system_error("reserve memory");
  if (huge) ::madvise(pages, bytes, MADV_HUGEPAGE);  // Only a hint.
  return {pages, Unmap{bytes}};
}

}  // namespace skein
