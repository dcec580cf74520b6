#pragma once

#include "sim/store/lab.hh"

namespace skein::sim {

// Remembers what clients were told, and holds the cluster to it. It reads the drives itself, and shares no
// logic with the archive.
class Checker {
 public:
  // When a command began. It answers for the cluster at some moment between then and its end.
  struct Moment {
    Nanos time;
    unsigned harms, old_disks;
  };

  explicit Checker(Lab& lab);

  Moment now() const { return {lab_.simulation.now(), harms_, old_disks_}; }

  // A disk that is emptied, rolled back or damaged. Something saved with N copies must outlast N - 1 of them.
  bool can_bear_harm() const;
  void note_harm(bool is_old_disk);
  // Repair has had its time. What was saved before that moment must have three copies, and bears two harms.
  void require_three_copies(Nanos saved_before);
  // Every copy of one of its objects was damaged. It may then be lost, but never wrong.
  void excuse(const std::string& run) { runs_[run].excused = true; }

  void told_started(const std::string& run, Moment began);
  // `content` is empty if it could not be downloaded.
  void told_result(const StoredRun& stored, const std::string& content, Moment began);
  // Whatever has become of the disks, a removed run is at most served in doubt.
  void check_removals(const Listing& listing, Moment began);
  void told_listing(const Listing& listing, Moment began);
  void told_no_such_run(const std::string& run, Moment began);
  void told_last(const std::string& run, Moment began);
  void asked_to_remove(const std::string& run) { runs_[run].may_be_removed = true; }
  void told_removed(const std::string& run, Moment began);

  // Whether a mended cluster must give this run's result, saved.
  bool is_owed(const std::string& run);
  bool has_scenario(const std::string& run) {
    return !runs_[run].excused && copies_of("runs/" + run + "/scenario") > 0;
  }
  bool is_gone(const std::string& run) { return runs_[run].removed.has_value(); }

 private:
  struct Run {
    std::optional<Moment> started, saved, removed;
    std::string revision, content;  // Once some client has been given a result.
    unsigned harms_when_given = 0;
    std::vector<std::string> paths;  // Of what is saved.
    int harms_to_bear = 0;
    bool may_be_removed = false, excused = false;

    bool is_promised() const { return saved && !may_be_removed && !excused; }
  };

  void require(bool holds, const std::string& run, std::string_view promise);
  void check_identity(const StoredRun& stored, Moment began);
  void check_drives();
  void note_published(const std::string& path);
  int copies_of(const std::string& path) const;

  Lab& lab_;
  std::map<std::string, Run> runs_;
  std::set<std::string> published_;
  unsigned harms_ = 0, old_disks_ = 0;
  uint64_t losses_seen_ = 0;
};

}  // namespace skein::sim
