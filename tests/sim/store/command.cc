#include "sim/store/command.hh"

#include "sim/store/toy_run.hh"

namespace skein::sim {

std::vector<Reply> Command::call_roll() {
  std::vector<Reply> replies(lab_.in_file);
  process_.run_together(replies.size(), [&](size_t host) {
    try {
      lab_.network.dial(process_, machine_, host, "status", kPatience);
      replies[host].status.emplace();
    } catch (const WireError&) {
      replies[host].is_off = !process_.is_alive();  // So that a dead client stops waiting.
    }
  });
  return replies;
}

ClusterResults Command::connect() {
  std::vector<size_t> hosts;
  process_.run_together(lab_.in_file, [&](size_t host) {
    try {
      lab_.network.dial(process_, machine_, host, "status", kPatience);
      hosts.push_back(host);
    } catch (const WireError&) {
      return;  // It is left out.
    }
  });
  if (hosts.empty()) throw WireError("no host answers");
  return {[this](size_t host, const auto& request, const auto& hear) { call(host, request, hear); }, hosts,
          process_};
}

// Waits for as long as the host answers other calls, as HostDirectory does, but not for ever: a real
// connection to a machine that has restarted is reset.
void Command::call(size_t host, const ControlMessage& request,
                   const std::function<bool(ControlMessage)>& hear) {
  const std::unique_ptr<Socket> socket = lab_.network.dial(process_, machine_, host, "control", kPatience);
  const Process* const served_by = lab_.running[host];
  socket->send(encode_message(request), kPatience);
  while (true) {
    if (const std::optional<std::string> bytes = socket->try_receive(kHostSilence)) {
      if (hear(decode_message(*bytes))) return;
    } else {
      lab_.network.dial(process_, machine_, host, "status", 2 * kPatience);
      if (lab_.running[host] != served_by) throw WireError("the connection was reset");
    }
  }
}

bool Command::attempt(const std::string& what, const std::function<void()>& work) {
  Simulation& simulation = lab_.simulation;
  const std::string verb = what.substr(0, what.find(' '));
  simulation.note("c{} begins {}", machine_ - lab_.hosts(), what);
  try {
    work();
    simulation.note("{} is done", what);
    simulation.count(verb + ": done");
    return true;
  } catch (const std::runtime_error& error) {
    simulation.note("{} fails: {}", what, error.what());
    simulation.count(verb +
                     (dynamic_cast<const NotSaved*>(&error) != nullptr ? ": needs hosts" : ": failed"));
    return false;
  }
}

std::string Command::resolve(Results& results, const std::string& run, bool to_remove) {
  if (run != "last") return run;
  std::string id = results.last({}, to_remove);
  checker_.told_last(id, began_);
  return id;
}

StoredRun Command::download(Results& results, Listing listing) {
  StoredRun stored = std::move(listing.runs.at(0));
  const Revision& revision = stored.usual();
  lab_.simulation.note("{} is {}: {} {}, {} copies", stored.run, stored.saved ? "saved" : "not saved",
                       revision.id, revision.summary, stored.copies);
  lab_.simulation.count(fmt::format("results given with {} copies", stored.copies));
  if (stored.revisions.size() > 1) lab_.simulation.count("results given with later revisions");
  checker_.told_result(stored, "", began_);
  checker_.told_result(stored, read_toy_result(results, stored.run, revision), began_);
  return stored;
}

bool Command::run(const std::string& id) {
  return attempt("run " + id, [&] {
    if (!launch_toy_run(lab_, process_, machine_, id, 1 + lab_.simulation.below(6)))
      throw std::runtime_error("it did not start");
    checker_.told_started(id, began_);
    // A client that has lost sight of the run may ask too soon, and a slow one late.
    const Nanos length = std::chrono::milliseconds{500} * lab_.scripts.at(id).ticks;
    process_.sleep(lab_.simulation.chance(0.7) ? length : lab_.simulation.between({}, 5 * length));
    ClusterResults results = connect();
    download(results, results.conclude(id));
  });
}

std::optional<StoredRun> Command::run_on(const std::string& id, const std::vector<size_t>& group,
                                         unsigned ticks) {
  std::optional<StoredRun> stored;
  attempt("run " + id, [&] {
    has_started_ = launch_toy_run(lab_, process_, machine_, id, ticks, group);
    if (!has_started_) throw std::runtime_error("it did not start");
    checker_.told_started(id, began_);
    process_.sleep(std::chrono::milliseconds{500} * ticks);
    OutageWait outage({.call_roll = [this] { return call_roll(); },
                       .tell_of_wait = [this] { lab_.simulation.count("outages waited out"); }},
                      OutageWait::kUsualPatience, process_);
    std::vector<size_t> hosts = outage.wait().answering;
    std::stable_partition(hosts.begin(), hosts.end(),
                          [&](size_t host) { return std::ranges::count(group, host) > 0; });
    if (hosts.empty()) throw WireError("no host answers");
    ClusterResults results(
        [this](size_t host, const auto& request, const auto& hear) { call(host, request, hear); }, hosts,
        process_);
    results.bear(outage);
    stored = download(results, results.conclude(id));
  });
  return stored;
}

std::optional<Listing> Command::list() {
  std::optional<Listing> listing;
  attempt("runs", [&] { checker_.told_listing(listing.emplace(connect().list({})), began_); });
  return listing;
}

std::optional<StoredRun> Command::fetch(const std::string& run, bool or_draft) {
  std::optional<StoredRun> stored;
  attempt("fetch " + run, [&] {
    ClusterResults results = connect();
    const std::string id = resolve(results, run, false);
    try {
      Listing listing = results.settle(id, or_draft);
      checker_.check_removals(listing, began_);
      stored = download(results, std::move(listing));
    } catch (const InputError& error) {
      if (std::string_view{error.what()}.starts_with("there is no run"))
        checker_.told_no_such_run(id, began_);
      throw;
    }
  });
  return stored;
}

std::optional<StoredRun> Command::save(const std::string& run) {
  std::optional<StoredRun> stored;
  attempt("save " + run, [&] {
    ClusterResults results = connect();
    stored = download(results, results.adopt(resolve(results, run, false)));
    if (stored->usual().author == Author::kOperator) lab_.simulation.count("drafts adopted");
  });
  return stored;
}

bool Command::remove(const std::string& run) {
  return attempt("rm " + run, [&] {
    ClusterResults results = connect();
    const std::string id = resolve(results, run, true);
    checker_.asked_to_remove(id);
    results.remove(id);
    checker_.told_removed(id, began_);
  });
}

}  // namespace skein::sim
