#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "tools/view/history.hh"
#include "tools/view/sky_frames.hh"

namespace skein {

struct Document {
  std::string type, bytes;
};

// All that is known of the run, and the documents that show it. Each is made when it is asked for and then
// shared for a moment, so that a hundred watchers cost no more to draw for than one. Thread-safe.
class Board {
 public:
  // A run is cut short if no host saw its end, until it has a result.
  enum class Stage : uint8_t { kWaiting, kRunning, kSaving, kEnded, kCutShort };

  // Forgets the last run.
  void begin();
  // `summary` is the JSON summary so far. If it is empty, the last one stands.
  void post(Stage stage, const std::string& summary);
  // The hosts that did not answer when no other was still running it.
  void await(std::vector<std::string> hosts);
  void post(RunHeader header);
  void post(std::unique_ptr<const SkyFrames> sky);
  // Needs the header.
  void post(HostId host, Live live);

  // Null if there is none at that path.
  std::shared_ptr<const Document> document(const std::string& path);
  // Whether a page that has been following the run has still to hear of its end.
  bool is_end_awaited() const;

 private:
  using Instant = std::chrono::steady_clock::time_point;
  struct Made {
    std::shared_ptr<const Document> document;
    Instant expires;
  };

  std::optional<Document> make(const std::string& path) const;
  nlohmann::json state() const;
  nlohmann::json scene() const;
  bool is_silent() const;
  std::optional<int64_t> reel() const;

  mutable std::mutex mutex_;
  Stage stage_ = Stage::kWaiting;
  nlohmann::json summary_;
  std::vector<std::string> awaited_;
  Instant heard_{}, ended_{}, watched_{};
  std::optional<LiveHistory> history_;
  std::unique_ptr<const SkyFrames> sky_;
  std::map<std::string, Made> made_;
};

}  // namespace skein
