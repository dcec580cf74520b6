#include "apps/image/unpacking_stop.hh"

#include <utility>

namespace skein {
namespace {

thread_local std::function<bool()> is_stop_wanted;

}  // namespace

UnpackingStop::UnpackingStop(std::function<bool()> is_wanted) { is_stop_wanted = std::move(is_wanted); }

UnpackingStop::~UnpackingStop() { is_stop_wanted = nullptr; }

void UnpackingStop::heed() {
  if (is_stop_wanted && is_stop_wanted()) throw UnpackingStopped();
}

}  // namespace skein
