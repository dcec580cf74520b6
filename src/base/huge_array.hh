#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <type_traits>
#include <vector>

namespace skein {

struct Unmap {
  size_t bytes = 0;
  void operator()(void* pages) const noexcept;
};

// Zeroed memory, on huge pages where the kernel has them. A page costs nothing until it is touched.
std::unique_ptr<void, Unmap> map_huge(size_t bytes);

// Asks for huge pages for as much of this memory as can have them.
void advise_huge(void* start, size_t bytes);

// Writes a zero to each page of this memory. Much of it is shared out among the caller's cores, since the
// kernel takes from 0.2 to 2 s to clear a gigabyte.
void fault_in(void* start, size_t bytes);

// Makes room in a vector that is large, read at random and about to be filled. Only memory that is not yet
// touched gains.
template <typename T>
void reserve_huge(std::vector<T>& items, size_t count) {
  if (items.capacity() >= count) return;
  items.reserve(count);
  advise_huge(items.data(), count * sizeof(T));
  fault_in(items.data() + items.size(), (count - items.size()) * sizeof(T));
}

// A fixed-size array for large tables that are read at random. Elements start as all-zero bytes.
template <typename T>
class HugeArray {
  static_assert(std::is_trivially_destructible_v<T>);

 public:
  HugeArray() = default;
  explicit HugeArray(size_t size) : pages_(map_huge(size * sizeof(T))), size_(size) {}

  T* data() { return static_cast<T*>(pages_.get()); }
  const T* data() const { return static_cast<const T*>(pages_.get()); }
  T& operator[](size_t at) { return data()[at]; }
  const T& operator[](size_t at) const { return data()[at]; }
  size_t size() const { return size_; }

  // Faults in the first `count` elements now, so that no time-critical thread has to.
  void touch(size_t count) { fault_in(pages_.get(), count * sizeof(T)); }

 private:
  std::unique_ptr<void, Unmap> pages_;
  size_t size_ = 0;
};

}  // namespace skein
