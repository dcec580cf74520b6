#include "dataplane/packet/free_stack.hh"

#include "base/errors.hh"

namespace skein {
namespace {

constexpr uint32_t kMostNumber = (1U << 27) - 1;

}  // namespace

FreeStack::FreeStack(uint32_t capacity) : bundles_(capacity) {
  ensure(capacity <= kMostNumber, "a free buffer's number fits its link");
}

// What it reads of the stack holds only if the top is the same afterwards.
size_t FreeStack::take(std::span<uint32_t> numbers) noexcept {
  for (Top top = top_;;) {
    Link rest = top.link;
    size_t count = 0;
    while (count < numbers.size() && pop(rest, numbers[count])) ++count;
    if (count == 0) return 0;
    if (!top_.compare_exchange_weak(top, {rest, top.takes + 1})) continue;
    taken_ += static_cast<uint32_t>(count);
    return count;
  }
}

bool FreeStack::pop(Link& stack, uint32_t& number) const noexcept {
  if (stack.number == bundles_.size()) return false;
  if (stack.is_bottom != 0) {
    number = stack.number++;
  } else if (stack.others > 0) {
    number = bundles_[stack.number].others[--stack.others].load(std::memory_order_relaxed);
  } else {
    number = stack.number;
    stack = bundles_[number].below.load(std::memory_order_relaxed);
  }
  return true;
}

void FreeStack::give(std::span<const uint32_t> numbers) noexcept {
  Bundle& bundle = bundles_[numbers.front()];
  const std::span others = numbers.subspan(1);
  for (size_t at = 0; at < others.size(); ++at)
    bundle.others[at].store(others[at], std::memory_order_relaxed);
  const Link link{numbers.front() & kMostNumber, 0, static_cast<uint32_t>(others.size() % kBundle)};
  Top top = top_;
  do {
    bundle.below.store(top.link, std::memory_order_relaxed);
  } while (!top_.compare_exchange_weak(top, {link, top.takes}));
  taken_ -= static_cast<uint32_t>(numbers.size());
}

}  // namespace skein
