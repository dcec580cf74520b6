#include "cluster/host/result_requests.hh"

namespace skein {
namespace {

struct Answers {
  Archive& archive;
  const std::function<void(const ControlMessage&)>& send;

  void operator()(const AskList& request) const { send(archive.list(request.running)); }
  void operator()(const AskListOne& request) const { send(archive.list_one(request.run)); }
  void operator()(const AskLast& request) const {
    send(LastRun{archive.last(request.running, request.to_remove)});
  }
  void operator()(const AskDraft& request) const { send(archive.draft(request.run, request.least_hosts)); }
  void operator()(const AskAdopt& request) const {
    send(archive.adopt(request.run, {request.hosts.begin(), request.hosts.end()}));
  }
  void operator()(const AskCommit& request) const { send(archive.commit(request.run, request.draft)); }

  void operator()(const AskLeaveToHosts& request) const {
    archive.leave_to_hosts(request.run);
    send(Done{});
  }

  void operator()(const AskSettle& request) const {
    send(archive.settle(request.run, request.or_draft, request.least_hosts));
  }

  void operator()(const AskKeepRevision& request) const {
    send(archive.keep_revision(request.run, request.revision));
  }

  void operator()(const AskAddCheck& request) const { send(archive.add_check(request.run, request.replay)); }

  void operator()(const AskObject& request) const {
    archive.read(request.key, [&](std::string_view bytes) { send(Piece{.bytes = std::string(bytes)}); });
    send(Done{});
  }

  void operator()(const AskExcerpt& request) const {
    constexpr size_t kPieceBytes = 256 << 10;
    const std::string excerpt = archive.excerpt(request.key, request.bytes, request.packet);
    for (size_t at = 0; at < excerpt.size(); at += kPieceBytes)
      send(Piece{.bytes = excerpt.substr(at, kPieceBytes)});
    send(Done{});
  }

  void operator()(const AskRemove& request) const {
    archive.remove(request.run, {request.hosts.begin(), request.hosts.end()});
    send(Done{});
  }
};

}  // namespace

bool is_about_results(const ControlMessage& request) {
  return std::visit([](const auto& each) { return std::is_invocable_v<Answers, decltype(each)>; }, request);
}

void answer_about_results(Archive& archive, const ControlMessage& request,
                          const std::function<void(const ControlMessage&)>& send) {
  const auto answer = [&](const auto& each) {
    if constexpr (std::is_invocable_v<Answers, decltype(each)>) Answers{archive, send}(each);
  };
  std::visit(answer, request);
}

}  // namespace skein
