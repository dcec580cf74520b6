#include "cluster/store/transfer.hh"

#include <algorithm>
#include <system_error>
#include <utility>

#include "cluster/store/object_file.hh"
#include "cluster/transport/codec.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;
using Kind = StoreMessage::Kind;

// Checking or syncing an object may take a second for each this many bytes, on top of the usual patience.
constexpr uint64_t kSlowDiskRate = 10'000'000;

bool has_info(Kind kind) {
  return kind == Kind::kGet || kind == Kind::kOffer || kind == Kind::kInfo || kind == Kind::kDamaged ||
         kind == Kind::kBusy || kind == Kind::kWithdrawn || kind == Kind::kOfferInRepair;
}

}  // namespace

std::string encode(const StoreMessage& message) {
  FieldWriter fields;
  fields.number(message.kind);
  if (const ObjectInfo& info = message.info; has_info(message.kind)) {
    fields.text(info.key.run).text(info.key.name).number(info.bytes).number(info.digest).flag(info.torn);
  }
  if (message.kind == Kind::kOffer) fields.number(message.spare);
  return fields.raw(message.text).take();
}

StoreMessage decode_store_message(std::string_view bytes) {
  FieldReader fields{bytes};
  StoreMessage message{.kind = fields.number<Kind>()};
  if (message.kind > Kind::kComing) throw WireError("an unknown kind of store message");
  if (ObjectInfo& info = message.info; has_info(message.kind)) {
    info.key.run = fields.text();
    info.key.name = fields.text();
    info.bytes = fields.number<uint64_t>();
    info.digest = fields.number<uint64_t>();
    info.torn = fields.flag();
    if (!is_valid(info.key)) throw WireError("a store message has an impossible name");
  }
  if (message.kind == Kind::kOffer) message.spare = fields.number<uint64_t>();
  message.text = fields.rest();
  return message;
}

void Inventory::add(Store& store, std::string_view run, const Store::WillRead& will_read) {
  damaged = store.take_in_nested(run, will_read);
  StoreContents contents = store.contents(run, will_read);
  witness = attended || store.was_enrolled(std::string{run});
  notes = store.notes_on(std::string{run});
  disk = store.disk_identity();
  has_unsealed = !run.empty() && store.has_unfinished(std::string{run});
  objects = std::move(contents.objects);
  for (const ObjectInfo& info : objects) {
    if (info.key.name == kTombstone) rolls[info.key.run] = store.roll_of(info.key.run);
  }
  withdrawn = store.withdrawn_removals(run);
  for (const auto& [key, why] : contents.damaged) damaged.push_back(key);
}

// A run that ends while the store is being listed must not seem to have ended with only what was listed.
Inventory take_inventory(Store& store, Attendance& attendance, std::string_view run, Kind request,
                         const Store::WillRead& will_read) {
  Inventory inventory{.caught_up = attendance.is_caught_up(), .attended = attendance.has_attended(run)};
  const Arrival arrival = attendance.arrival();
  if (arrival != Arrival{}) inventory.kin = store.kin(Kin::kHeirs);
  if (arrival.is_joining) {
    if (!inventory.kin.empty()) inventory.kin.insert(kHandedOver);
    inventory.kin.merge(store.kin(Kin::kCompany));
    inventory.kin.insert("itself");  // It is no host's entry. So even a new disk is seen to arrive.
  }
  const auto note_running = [&] {
    for (std::string& open : attendance.open_runs()) {
      if (run.empty() || open == run) inventory.running.push_back(std::move(open));
    }
  };
  note_running();
  if (request != Kind::kList) attendance.yield(std::string{run}, request == Kind::kYieldToAttendee);
  inventory.add(store, run, will_read);
  note_running();
  return inventory;
}

void Transfer::send(const StoreMessage& message) { channel_.send(encode(message), patience_); }

StoreMessage Transfer::receive() {
  received_ = channel_.receive(patience_);
  StoreMessage message = decode_store_message(received_);
  if (message.kind == Kind::kFailed) throw StoreError(std::string{message.text});
  return message;
}

StoreMessage Transfer::receive(Kind one, Kind other) {
  StoreMessage message = receive();
  if (message.kind != one && message.kind != other) throw WireError("a store message is out of turn");
  return message;
}

void Transfer::allow_for(uint64_t bytes) {
  patience_ = 10s + std::chrono::seconds{std::min<uint64_t>(bytes / kSlowDiskRate, 3600)};
}

void Transfer::try_link() {
  constexpr size_t kBytes = 32 << 10;
  const Nanos usual = std::exchange(patience_, kHostSilence);
  send({.kind = Kind::kEcho, .text = std::string(kBytes, ' ')});
  receive(Kind::kEcho, Kind::kEcho);
  receive(Kind::kDone, Kind::kDone);
  patience_ = usual;
}

Inventory Transfer::list(std::string_view run, Kind request) {
  send({.kind = request, .text = run});
  Inventory inventory;
  for (StoreMessage item; (item = receive()).kind != Kind::kDone;) {
    switch (item.kind) {
      case Kind::kInfo:
        if (item.info.key.name == kTombstone) inventory.rolls[item.info.key.run] = roll_in(item.text);
        inventory.objects.push_back(std::move(item.info));
        break;
      case Kind::kWithdrawn:
        inventory.withdrawn[item.info.key.run] = roll_in(item.text);
        break;
      case Kind::kKin:
        inventory.kin = roll_in(item.text);
        break;
      case Kind::kDamaged:
        inventory.damaged.push_back(std::move(item.info.key));
        break;
      case Kind::kRunning:
        inventory.running.emplace_back(item.text);
        break;
      case Kind::kBusy:
        allow_for(item.info.bytes);
        break;
      case Kind::kCaughtUp:
        inventory.caught_up = true;
        break;
      case Kind::kAttended:
        inventory.attended = true;
        break;
      case Kind::kMirrored:
        inventory.notes.has_mirrored = true;
        break;
      case Kind::kVouches:
        inventory.notes.vouches = true;
        break;
      case Kind::kNotedDisks:
        inventory.notes.disks = roll_in(item.text);
        break;
      case Kind::kDisk:
        inventory.disk = item.text;
        break;
      case Kind::kUnsealed:
        inventory.has_unsealed = true;
        break;
      case Kind::kWitness:
        inventory.witness = true;
        break;
      default:
        throw WireError("a store message is out of turn");
    }
  }
  return inventory;
}

void Transfer::send_inventory(const Inventory& inventory) {
  for (const ObjectInfo& info : inventory.objects) {
    const std::string roll = info.key.name == kTombstone ? text_of(inventory.rolls.at(info.key.run)) : "";
    send({.kind = Kind::kInfo, .info = info, .text = roll});
  }
  for (const auto& [run, roll] : inventory.withdrawn)
    send({.kind = Kind::kWithdrawn, .info = {{run, kTombstone}}, .text = text_of(roll)});
  if (!inventory.kin.empty()) send({.kind = Kind::kKin, .text = text_of(inventory.kin)});
  for (const ObjectKey& key : inventory.damaged) send({.kind = Kind::kDamaged, .info = {key}});
  for (const std::string& run : inventory.running) send({.kind = Kind::kRunning, .text = run});
  if (inventory.caught_up) send({.kind = Kind::kCaughtUp});
  if (inventory.attended) send({.kind = Kind::kAttended});
  if (inventory.notes.has_mirrored) send({.kind = Kind::kMirrored});
  if (inventory.notes.vouches) send({.kind = Kind::kVouches});
  if (!inventory.notes.disks.empty())
    send({.kind = Kind::kNotedDisks, .text = text_of(inventory.notes.disks)});
  send({.kind = Kind::kDisk, .text = inventory.disk});
  if (inventory.has_unsealed) send({.kind = Kind::kUnsealed});
  if (inventory.witness) send({.kind = Kind::kWitness});
}

void Transfer::give(const ObjectInfo& info, uint64_t spare) {
  offer({.kind = Kind::kOffer, .info = info, .spare = spare}, [&] { send_object(info.key); });
}

bool Transfer::give_in_repair(const ObjectInfo& info) {
  return offer({.kind = Kind::kOfferInRepair, .info = info}, [&] { send_object(info.key); });
}

void Transfer::give(const ObjectInfo& info, const ContentSource& content, uint64_t spare) {
  offer({.kind = Kind::kOffer, .info = info, .spare = spare}, [&] {
    send({.kind = Kind::kInfo, .info = info});
    content([&](std::string_view block) { send({.kind = Kind::kBlock, .text = block}); });
  });
}

void Transfer::give_tombstone(const std::string& run, const Roll& roll) {
  send({.kind = Kind::kOffer, .info = {{run, kTombstone}}, .text = text_of(roll)});
  receive(Kind::kDone, Kind::kDone);
}

bool Transfer::offer(const StoreMessage& message, const std::function<void()>& send_content) {
  allow_for(message.info.bytes);
  send(message);
  const Kind wish = receive().kind;
  if (wish == Kind::kDone) return true;
  if (wish == Kind::kGet) {
    reply(send_content);
  } else if (wish != Kind::kComing || message.kind != Kind::kOfferInRepair) {
    throw WireError("a store message is out of turn");
  }
  receive(Kind::kDone, Kind::kDone);
  return wish == Kind::kGet;
}

ObjectInfo Transfer::download(const ObjectKey& key, const std::function<void(std::string_view)>& keep) {
  send({.kind = Kind::kGet, .info = {key}});
  ObjectInfo announced = receive(Kind::kInfo, Kind::kInfo).info;
  allow_for(announced.bytes);
  ContentSum sum;
  for (StoreMessage block; (block = receive(Kind::kBlock, Kind::kDone)).kind == Kind::kBlock;) {
    sum.add(block.text);
    keep(block.text);
  }
  if (sum.describe(key, announced.torn) != announced) throw StoreError(key.text() + " changed on its way");
  return announced;
}

void Transfer::close_mirrors(std::string_view run) {
  send({.kind = Kind::kCloseMirrors, .text = run});
  receive(Kind::kDone, Kind::kDone);
}

void Transfer::take(const ObjectKey& key) {
  const std::unique_ptr<ObjectWriter> writer = store_.create(key);
  const ObjectInfo info = download(key, [&](std::string_view block) {
    try {
      writer->append(block);
    } catch (const std::system_error&) {
      return;  // Keep reading to the end, so that the sender can be told why. Sealing throws this again.
    }
  });
  writer->seal(info.torn);
}

std::string Transfer::read(const ObjectKey& key) {
  std::string content;
  download(key, [&](std::string_view block) { content += block; });
  return content;
}

void Transfer::send_object(const ObjectKey& key) {
  const std::unique_ptr<ObjectReader> reader = store_.open(key);
  allow_for(reader->info().bytes);
  send({.kind = Kind::kInfo, .info = reader->info()});
  for (std::string_view block = reader->next(); !block.empty(); block = reader->next()) {
    send({.kind = Kind::kBlock, .text = block});
  }
}

void Transfer::accept(const StoreMessage& offer, Attendance& attendance) {
  const ObjectInfo& offered = offer.info;
  const ObjectKey& key = offered.key;
  if (key.name == kTombstone) return store_.remove(key.run, roll_in(offer.text), attendance.cluster());
  using enum Intakes::IfComing;
  const std::shared_ptr<void> intake =
      attendance.intakes().add(key, offer.kind == Kind::kOffer ? kTakeToo : kLeave);
  if (!intake) return send({.kind = Kind::kComing});
  const std::optional<ObjectInfo> held = store_.find(key);
  if (held && (*held == offered || held->supersedes(offered)) && store_.verify(key)) return;
  const auto room = store_.reserve_room(offered, offer.spare);
  take(key);
}

void Transfer::answer(const StoreMessage& request, Attendance& attendance) {
  if (request.kind == Kind::kEcho) return send(request);
  if (request.kind == Kind::kGet) return send_object(request.info.key);
  if (request.kind == Kind::kCloseMirrors) return attendance.open_mirrors().close(std::string(request.text));
  if (request.kind == Kind::kOffer || request.kind == Kind::kOfferInRepair)
    return accept(request, attendance);
  if (request.kind != Kind::kList && request.kind != Kind::kYield && request.kind != Kind::kYieldToAttendee)
    throw WireError("a store message is out of turn");
  const auto will_read = [this](const ObjectKey& key, uint64_t bytes) {
    try {
      send({.kind = Kind::kBusy, .info = {key, bytes}});
    } catch (const WireError&) {
      return;  // That is no fault of the file's, and the next message will fail too.
    }
  };
  send_inventory(take_inventory(store_, attendance, request.text, request.kind, will_read));
}

void Transfer::reply(const std::function<void()>& work) {
  try {
    work();
    send({.kind = Kind::kDone});
  } catch (const WireError&) {
    throw;
  } catch (const std::runtime_error& error) {
    send({.kind = Kind::kFailed, .text = error.what()});
  }
}

void Transfer::serve(Attendance& attendance) {
  for (;;) {
    const std::string bytes = channel_.receive(10min);
    reply([&] { answer(decode_store_message(bytes), attendance); });
  }
}

}  // namespace skein
