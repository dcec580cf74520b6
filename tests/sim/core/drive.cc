#include "sim/core/drive.hh"

#include <mutex>
#include <set>
#include <system_error>

namespace skein::sim {
namespace {

using namespace std::chrono_literals;

[[noreturn]] void fail(int code, const std::string& path) {
  throw std::system_error(code, std::generic_category(), path);
}

// The folder and the name.
std::pair<std::string, std::string> split(const std::string& path) {
  const size_t slash = path.rfind('/');
  if (slash == std::string::npos) return {"", path};
  return {path.substr(0, slash), path.substr(slash + 1)};
}

class HeldMutex final : public DiskLock {
 public:
  explicit HeldMutex(Mutex& mutex) : held_(mutex) {}

 private:
  std::lock_guard<Mutex> held_;
};

}  // namespace

class Drive::Mount final : public Disk {
 public:
  Mount(Drive& drive, Process& process) : drive_(drive), process_(process) {}

  std::string describe(const std::string& path) const override { return path; }

  std::unique_ptr<DiskFile> open(const std::string& path) override;
  std::unique_ptr<DiskFile> create_locked(const std::string& prefix) override;
  std::unique_ptr<DiskFile> take_over(const std::string& path) override;

  void touch(const std::string& path) override {
    enter();
    if (!drive_.find(path)) link(path, std::make_shared<Node>());
  }

  bool exists(const std::string& path) override {
    enter();
    return drive_.find(path) != nullptr;
  }

  uint64_t room() override { return drive_.full_ ? 0 : UINT32_MAX; }
  FileTimes times_of(const std::string& path) override {
    const std::shared_ptr<Node> node = drive_.find(path);
    return node ? FileTimes{node->changed, node->changed} : FileTimes{};
  }

  std::vector<std::string> names_in(const std::string& folder) override {
    enter();
    std::vector<std::string> names;
    if (const std::shared_ptr<Node> node = drive_.find(folder)) {
      for (const auto& entry : node->entries) names.push_back(entry.first);
    }
    return names;
  }

  void make_folder(const std::string& folder) override {
    if (exists(folder)) return;
    make_folder(split(folder).first);
    if (!drive_.find(folder)) link(folder, std::make_shared<Node>());
  }

  void rename(const std::string& from, const std::string& to) override {
    enter();
    drive_.before_rename(to);
    link(to, existing(from));
    unlink(from);
    drive_.on_rename(to);
  }

  void remove(const std::string& path) override {
    if (exists(path)) unlink(path);
  }

  void sync_folder(const std::string& folder) override {
    wait_for_platter();
    const std::shared_ptr<Node> node = existing(folder);
    node->synced_entries = node->entries;
    ++drive_.losses_;
  }

  std::unique_ptr<DiskLock> lock(const std::string& folder) override {
    enter();
    std::unique_ptr<Mutex>& mutex = folder_locks_[folder];
    if (!mutex) mutex = process_.new_mutex();
    return std::make_unique<HeldMutex>(*mutex);
  }

 private:
  friend class File;

  Simulation& simulation() { return drive_.simulation_; }

  void enter() {
    if (simulation().chance(0.05)) process_.sleep(simulation().between(1us, 500us));
    if (!process_.is_alive()) fail(ESRCH, "the process is dead");
  }

  void wait_for_platter() {
    process_.sleep(drive_.extra_sync_time_ +
                   simulation().between(100us, simulation().chance(0.002) ? 3s : 3ms));
    enter();
  }

  std::shared_ptr<Node> existing(const std::string& path) const {
    std::shared_ptr<Node> node = drive_.find(path);
    if (!node) fail(ENOENT, path);
    return node;
  }

  // A full disk mostly has room for one more name.
  void link(const std::string& path, std::shared_ptr<Node> node) {
    const auto [folder, name] = split(path);
    if (drive_.full_ && !folder.empty() && simulation().chance(0.2)) fail(ENOSPC, path);
    existing(folder)->entries[name] = std::move(node);
  }

  void unlink(const std::string& path) {
    const auto [folder, name] = split(path);
    existing(folder)->entries.erase(name);
  }

  Drive& drive_;
  Process& process_;
  std::map<std::string, std::unique_ptr<Mutex>> folder_locks_;
  std::set<const Node*> locked_;
};

class Drive::File final : public DiskFile {
 public:
  File(Mount& mount, std::string path, std::shared_ptr<Node> node, bool locks)
      : mount_(mount), path_(std::move(path)), node_(std::move(node)), locks_(locks) {
    if (locks_) mount_.locked_.insert(node_.get());
  }
  File(File&&) = delete;
  ~File() override {
    if (locks_) mount_.locked_.erase(node_.get());
  }

  const std::string& path() const override { return path_; }
  bool is_in_place() const override { return mount_.drive_.find(path_) == node_; }
  uint64_t identity() const override { return node_->identity; }
  uint64_t size() const override { return node_->bytes.size(); }

  size_t read(char* into, size_t size, uint64_t offset) const override {
    mount_.drive_.on_read(path_, size);
    return offset > node_->bytes.size() ? 0 : node_->bytes.copy(into, size, offset);
  }

  void append(std::string_view bytes) override {
    mount_.enter();
    const bool full = mount_.drive_.full_;
    node_->bytes += bytes.substr(0, full ? mount_.simulation().below(bytes.size()) : bytes.size());
    if (full) fail(ENOSPC, path_);
  }

  void truncate(uint64_t size) override {
    mount_.enter();
    node_->bytes.resize(size);
    if (node_->damaged >= size) node_->damaged.reset();
    node_->synced = std::min(node_->synced, size);
  }

  void sync() override {
    mount_.wait_for_platter();
    node_->synced = node_->bytes.size();
  }

  void drop_cache() override { sync(); }

 private:
  Mount& mount_;
  const std::string path_;
  const std::shared_ptr<Node> node_;
  const bool locks_;
};

std::unique_ptr<DiskFile> Drive::Mount::open(const std::string& path) {
  return exists(path) ? std::make_unique<File>(*this, path, existing(path), false) : nullptr;
}

std::unique_ptr<DiskFile> Drive::Mount::create_locked(const std::string& prefix) {
  const std::string path = fmt::format("{}.{}", prefix, drive_.files_made_++);
  touch(path);
  existing(path)->identity = 1 + simulation().below(UINT32_MAX);
  return std::make_unique<File>(*this, path, existing(path), true);
}

std::unique_ptr<DiskFile> Drive::Mount::take_over(const std::string& path) {
  if (!exists(path) || locked_.contains(existing(path).get())) return nullptr;
  return std::make_unique<File>(*this, path, existing(path), true);
}

Drive::Drive(Simulation& simulation) : simulation_(simulation), root_(std::make_shared<Node>()) {}

std::unique_ptr<Disk> Drive::mount(Process& process) { return std::make_unique<Mount>(*this, process); }

std::shared_ptr<Drive::Node> Drive::find(std::string_view path, Entries Node::*names) const {
  const std::shared_ptr<Node>* node = &root_;
  while (!path.empty()) {
    const std::string_view name = path.substr(0, path.find('/'));
    const Entries& entries = (**node).*names;
    const auto found = entries.find(name);
    if (found == entries.end()) return nullptr;
    node = &found->second;
    path.remove_prefix(std::min(path.size(), name.size() + 1));
  }
  return *node;
}

std::shared_ptr<Drive::Node> Drive::after_power_cut(const Node& node) {
  auto left =
      std::make_shared<Node>(Node{.bytes = node.bytes, .identity = node.identity, .damaged = node.damaged});
  left->bytes.resize(node.synced + simulation_.below(node.bytes.size() - node.synced + 1));
  if (node.bytes.size() > node.synced && simulation_.chance(0.3)) left->bytes += "garbage";
  left->synced = left->bytes.size();

  Entries kept = node.synced_entries;
  std::erase_if(
      kept, [&](const auto& old) { return !node.entries.contains(old.first) && simulation_.chance(0.5); });
  for (const auto& [name, child] : node.entries) {
    if (simulation_.chance(0.5)) kept[name] = child;
  }
  for (const auto& [name, child] : kept) left->entries[name] = after_power_cut(*child);
  left->synced_entries = left->entries;
  return left;
}

void Drive::renew_identities(Node& node) {
  node.identity = 0;
  for (const auto& entry : node.entries) renew_identities(*entry.second);
}

void Drive::lose_power() {
  root_ = after_power_cut(*root_);
  ++losses_;
}

void Drive::wipe() {
  snapshot_ = nullptr;
  roll_back();
}

void Drive::take_snapshot() { snapshot_ = after_power_cut(*root_); }

void Drive::roll_back() {
  root_ = snapshot_ ? std::exchange(snapshot_, nullptr) : std::make_shared<Node>();
  ++losses_;
}

void Drive::damage(const std::string& path, bool is_by_program) {
  const std::shared_ptr<Node> node = find(path);
  if (!node || node->bytes.empty() || node->damaged) return;
  node->damaged = simulation_.below(node->bytes.size());
  node->bytes[*node->damaged] ^= 1;
  if (is_by_program) node->changed = simulation_.now();
  ++losses_;
}

std::function<void()> Drive::begin_copy(const std::string& path, const std::string& bytes) {
  if (find(path)) return [] {};
  std::shared_ptr<Node> node = root_;
  for (const std::filesystem::path& name : std::filesystem::path(path)) {
    std::shared_ptr<Node>& child = node->entries[name];
    if (!child) child = std::make_shared<Node>();
    node = std::shared_ptr{child};
  }
  node->bytes = bytes.substr(0, bytes.size() / 2);
  return [node, bytes] {
    node->bytes = bytes;
    node->synced = bytes.size();
    node->damaged.reset();
  };
}

std::vector<std::string> Drive::files_under(const std::string& folder) const {
  std::vector<std::string> paths;
  const std::shared_ptr<Node> node = find(folder);
  if (!node) return paths;
  if (!node->bytes.empty()) paths.push_back(folder);
  for (const auto& entry : node->entries) {
    for (std::string& path : files_under(folder + "/" + entry.first)) paths.push_back(std::move(path));
  }
  return paths;
}

// Whichever of its two names a power cut leaves must be sound.
bool Drive::keeps(const std::string& path) const {
  const auto is_sound = [](const std::shared_ptr<Node>& node) {
    return node && !node->damaged && node->synced == node->bytes.size();
  };
  return is_sound(find(path)) && is_sound(find(path, &Node::synced_entries));
}

}  // namespace skein::sim
