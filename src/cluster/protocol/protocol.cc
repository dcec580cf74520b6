#include "cluster/protocol/protocol.hh"

#include "base/thread_failures.hh"
#include "cluster/protocol/tagged.hh"

namespace skein {

inline auto fields(Done& m) { return std::tie(m.notes); }
inline auto fields(Failure& m) { return std::tie(m.kind, m.message); }
inline auto fields(Reserve& m) { return std::tie(m.run); }
inline auto fields(HostReserved& m) { return std::tie(m.least_order, m.cores, m.memory_bytes, m.machine); }
inline auto fields(ReplayPlan& m) { return std::tie(m.run, m.stop, m.packets, m.balances_afresh); }
inline auto fields(HostForm& m) {
  return std::tie(m.speed, m.is_slow, m.rests, m.network_cores, m.has_front);
}
inline auto fields(FolderRules& m) { return std::tie(m.inputs, m.ignored, m.outputs); }
inline auto fields(RunPlan& m) {
  return std::tie(m.run, m.hosts, m.bundle, m.offline, m.cores, m.emulator_cores, m.workers,
                  m.hosts_sharing_cores, m.working_folder, m.environment, m.elapsed, m.replay, m.order,
                  m.own_scratch, m.host_timeout, m.forms, m.no_moves, m.places);
}
inline auto fields(Counts& m) {
  return std::tie(m.totals, m.usage, m.epochs_applied, m.epochs_late, m.handovers, m.cross_host_handovers,
                  m.notices_late, m.most_unplaced);
}
inline auto fields(AskStatus& m) { return std::tie(m.run, m.others, m.counted); }
inline auto fields(Status& m) {
  return std::tie(m.state, m.run, m.summary, m.out_of_reach, m.counted, m.awaited, m.word_on, m.word,
                  m.host_timeout, m.is_catching_up, m.wants_a_gap, m.hosts_in_file);
}
inline auto fields(FlowSums& m) {
  return std::tie(m.fates, m.arrived_bytes, m.propagation, m.wait, m.error, m.max_delay, m.jitter, m.handover,
                  m.no_route, m.loss, m.expired, m.obstructed, m.entered);
}
inline auto fields(FlowRow& m) { return std::tie(m.time, m.from, m.to, m.sums); }
inline auto fields(HostSecond& m) { return std::tie(m.time, m.delivered, m.dropped, m.releases, m.late); }
inline auto fields(LiveBookmark& m) {
  return std::tie(m.flows, m.handovers, m.seconds, m.node_samples, m.notices);
}
inline auto fields(LiveLink& m) { return std::tie(m.from, m.to, m.millionths, m.drops); }
inline auto fields(AskLive& m) { return std::tie(m.run, m.bookmark); }
inline auto fields(Live& m) {
  return std::tie(m.bookmark, m.flows, m.handovers, m.seconds, m.paths, m.nodes_time, m.nodes, m.notices,
                  m.is_last, m.paths_time, m.endpoints_down, m.without_satellite, m.links);
}
inline auto fields(AskScene& m) { return std::tie(m.run); }
inline auto fields(Scene& m) { return std::tie(m.header, m.machine, m.critical_cores); }
inline auto fields(AskStop& m) { return std::tie(m.run); }
inline auto fields(AskChange& m) { return std::tie(m.run, m.keys); }
inline auto fields(ChangeMade& m) { return std::tie(m.at, m.at_unix_ns); }
inline auto fields(AskRepair& m) { return std::tie(m.is_handed_over, m.checks, m.is_alone); }
inline auto fields(AskRestart& m) { return std::tie(m.hosts); }
inline auto fields(AskShutDown& /*m*/) { return std::tie(); }
inline auto fields(AskSetup& /*m*/) { return std::tie(); }
inline auto fields(HostSpec& m) { return std::tie(m.name, m.address, m.port, m.listen, m.data_in_file); }
inline auto fields(Setup& m) { return std::tie(m.hosts, m.file, m.data, m.is_by_cluster_up, m.process); }
inline auto fields(AskTakeOver& m) { return std::tie(m.staying, m.leaving, m.with_removals, m.lapsed); }
inline auto fields(HandedOver& m) { return std::tie(m.heirs); }
inline auto fields(AskPassOn& m) { return std::tie(m.staying); }
inline auto fields(Hold& m) { return std::tie(m.run, m.bars_runs); }
inline auto fields(AskList& m) { return std::tie(m.running); }
inline auto fields(AskSettle& m) { return std::tie(m.run, m.least_hosts, m.or_draft); }
inline auto fields(AskKeepRevision& m) { return std::tie(m.run, m.revision); }
inline auto fields(AskAddCheck& m) { return std::tie(m.run, m.replay); }
inline auto fields(AskDraft& m) { return std::tie(m.run, m.least_hosts); }
inline auto fields(AskAdopt& m) { return std::tie(m.run, m.hosts); }
inline auto fields(AskLeaveToHosts& m) { return std::tie(m.run); }
inline auto fields(AskCommit& m) { return std::tie(m.run, m.draft); }
inline auto fields(AskLast& m) { return std::tie(m.running, m.to_remove); }
inline auto fields(LastRun& m) { return std::tie(m.run); }
inline auto fields(PartPrefix& m) { return std::tie(m.name, m.bytes); }
inline auto fields(Revision& m) {
  return std::tie(m.id, m.number, m.parts, m.copies, m.summary, m.saved_id, m.absent, m.author);
}
inline auto fields(StoredRun& m) {
  return std::tie(m.run, m.revisions, m.saved, m.copies, m.standing, m.order, m.has_records, m.notes,
                  m.disks);
}
inline auto fields(StoreSight& m) {
  return std::tie(m.hosts, m.unreached, m.unreachable, m.has_every_run, m.has_every_removal);
}
inline auto fields(Listing& m) { return std::tie(m.runs, m.notes, m.removed, m.sight); }
inline auto fields(AskObject& m) { return std::tie(m.key.run, m.key.name); }
inline auto fields(AskListOne& m) { return std::tie(m.run); }
inline auto fields(AskExcerpt& m) { return std::tie(m.key.run, m.key.name, m.bytes, m.packet); }
inline auto fields(WorkDone& m) { return std::tie(m.stage, m.percent); }
inline auto fields(AskRemove& m) { return std::tie(m.run, m.hosts); }
inline auto fields(AskHoldings& m) { return std::tie(m.run); }
inline auto fields(ObjectInfo& m) { return std::tie(m.key.run, m.key.name, m.bytes, m.digest, m.torn); }
inline auto fields(ObjectKey& m) { return std::tie(m.run, m.name); }
inline auto fields(Holdings& m) { return std::tie(m.objects, m.unsaved, m.unsealed); }
inline auto fields(Piece& m) { return std::tie(m.stream, m.bytes); }
inline auto fields(WindowSize& m) { return std::tie(m.rows, m.columns); }
inline auto fields(AskExec& m) {
  return std::tie(m.endpoint, m.command, m.environment, m.terminal, m.window, m.run, m.errors_apart);
}
inline auto fields(Elsewhere& m) { return std::tie(m.host); }
inline auto fields(InputPassed& /*m*/) { return std::tie(); }
inline auto fields(OutputWritten& /*m*/) { return std::tie(); }
inline auto fields(Signal& m) { return std::tie(m.number); }
inline auto fields(Exited& m) { return std::tie(m.status); }
inline auto fields(AskCheckup& m) { return std::tie(m.cores, m.duration); }
inline auto fields(AskPeerCheckup& m) { return std::tie(m.peers, m.flood, m.duration); }
inline auto fields(CheckupReport& m) { return std::tie(m.json); }
inline auto fields(AskEcho& m) { return std::tie(m.ballast); }
inline auto fields(Echo& m) { return std::tie(m.unix_ns); }
inline auto fields(AskRehearsal& m) { return std::tie(m.plan, m.longest); }
inline auto fields(AskEffort& /*m*/) { return std::tie(); }
inline auto fields(EndRehearsal& /*m*/) { return std::tie(); }
inline auto fields(Rehearsed& m) {
  return std::tie(m.effort, m.machine, m.cores, m.cpu, m.others_cpu, m.stolen, m.peak_rss_bytes, m.workers,
                  m.is_light);
}

std::string encode_message(const ControlMessage& message) { return encode_tagged(message); }

ControlMessage decode_message(std::string_view bytes) { return decode_tagged<ControlMessage>(bytes); }

Failure failure_of(const std::exception& error) {
  Failure failure{.message = cause_of(error)};
  if (dynamic_cast<const InputError*>(&error) != nullptr) failure.kind = Failure::Kind::kInput;
  if (dynamic_cast<const NotSaved*>(&error) != nullptr) failure.kind = Failure::Kind::kNotSaved;
  if (dynamic_cast<const KnockOn*>(&error) != nullptr) failure.kind = Failure::Kind::kKnockOn;
  if (dynamic_cast<const Unfit*>(&error) != nullptr) failure.kind = Failure::Kind::kUnfit;
  if (dynamic_cast<const CatchingUp*>(&error) != nullptr) failure.kind = Failure::Kind::kCatchingUp;
  return failure;
}

void throw_failure(const Failure& failure) {
  switch (failure.kind) {
    case Failure::Kind::kInput:
      throw InputError(failure.message);
    case Failure::Kind::kNotSaved:
      throw NotSaved(failure.message);
    case Failure::Kind::kKnockOn:
      throw KnockOn(failure.message);
    case Failure::Kind::kUnfit:
      throw Unfit(failure.message);
    case Failure::Kind::kCatchingUp:
      throw CatchingUp(failure.message);
    default:
      throw HostDeclined(failure.message);
  }
}

}  // namespace skein
