#pragma once

#include <cstdint>
#include <functional>
#include <stdexcept>
#include <string>
#include <string_view>

namespace skein {

// The objects that fix a run's result. One that is lost cannot be made again.
inline constexpr std::string_view kRevisionPrefix = "revision-";
// Its name goes on with the run's order, and it holds the places of the run's hosts as a Roll.
inline constexpr std::string_view kStartPrefix = "start-";
// The streams of Store::open_cut.
inline constexpr std::string_view kCutPrefix = "cut-";
// Applications' output, which can be of any size.
inline constexpr std::string_view kAppFilesPrefix = "files-", kOutputPrefix = "output-";
inline constexpr std::string_view kMirrorPrefix = "mirror-";

// What a host was sent of another's records or output during a run.
constexpr bool is_mirror_name(std::string_view name) {
  return name.starts_with(kMirrorPrefix) || name.starts_with(kOutputPrefix);
}

// An append of up to this size is one block: it survives whole or not at all, and is read back as one piece.
inline constexpr size_t kMaxBlock = size_t{4} << 20;

// Both are 1 to 128 letters, digits and "-_.", and start with a letter or digit. A key stands for the same
// bytes for ever, on every host: give it one writer, or make the name depend on the content.
struct ObjectKey {
  std::string run;
  std::string name;

  std::string text() const { return run + "/" + name; }
  bool operator==(const ObjectKey&) const = default;
  bool operator<(const ObjectKey& other) const {
    return run != other.run ? run < other.run : name < other.name;
  }
};

struct ObjectInfo {
  ObjectKey key;
  uint64_t bytes = 0;
  uint64_t digest = 0;  // XXH3 of the content.
  bool torn = false;    // Its writer never finished: it holds the appends that reached the disk.

  bool operator==(const ObjectInfo&) const = default;

  // A disk that was restored from a backup may hold a torn prefix of a stream that went on. A longer copy
  // replaces it; no other object is ever replaced.
  bool supersedes(const ObjectInfo& other) const { return other.torn && (!torn || bytes > other.bytes); }
  // Two contents under one key. Releases up to 0.3.0 made them of applications' output on a disk from
  // mid-run.
  bool rivals(const ObjectInfo& other) const {
    return *this != other && !supersedes(other) && !other.supersedes(*this);
  }
};

// Hands its argument an object's content, in blocks. It gives the same bytes every time.
using ContentSource = std::function<void(const std::function<void(std::string_view)>&)>;

// An object is missing, already there, or not to be had. A failing or full disk is a std::system_error.
class StoreError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// A checksum does not match.
class Damaged : public StoreError {
 public:
  using StoreError::StoreError;
};

// The file ends too soon, as one does while it is being written or copied.
class CutShort : public Damaged {
 public:
  using Damaged::Damaged;
};

// The system would not give its bytes, which may well be sound.
class Unreadable : public Damaged {
 public:
  using Damaged::Damaged;
};

}  // namespace skein
