#include "base/xml_entries.hh"

#include <optional>
#include <utility>

#include "base/text.hh"
#include "base/xml.hh"

namespace skein {
namespace {

// CDATA and comments cut it into pieces.
std::string whole_text(const pugi::xml_node& element) {
  std::string text;
  for (const pugi::xml_node& piece : element.children()) {
    if (piece.type() == pugi::node_pcdata || piece.type() == pugi::node_cdata) text += piece.value();
  }
  return std::string{trimmed(text)};
}

bool is_own_extension(const pugi::xml_node& element) {
  if (local_name(element) == "value" || local_name(element) == "displayName") return false;
  for (pugi::xml_node outer = element.parent(); !outer.empty(); outer = outer.parent()) {
    if (local_name(outer) == "SchemaData" || local_name(outer) == "Data") return false;
    if (local_name(outer) == "ExtendedData") return true;
  }
  return false;
}

class EntryCollector final : public pugi::xml_tree_walker {
 public:
  EntryCollector(std::string_view entry, bool reads_whole, const std::function<void(XmlEntry)>& take)
      : entry_(entry), reads_whole_(reads_whole), take_(take) {}

  bool for_each(pugi::xml_node& node) override {
    if (entry_depth_ && depth() <= *entry_depth_) entry_depth_.reset();
    if (node.type() != pugi::node_element) return true;
    if (local_name(node) == entry_) {
      hand_over();
      NamedValues& attributes = present_.emplace().attributes;
      for (const pugi::xml_attribute& each : node.attributes())
        attributes.emplace(each.name(), trimmed(each.value()));
      entry_depth_ = depth();
    } else if (entry_depth_ && present_) {
      add_value(node);
    }
    return true;
  }

  void hand_over() {
    if (present_) take_(*std::exchange(present_, std::nullopt));
  }

  bool has_more = false;  // If it is read whole.

 private:
  void add_value(const pugi::xml_node& node) {
    const std::string name{local_name(node)}, whole = whole_text(node);
    const std::string text = reads_whole_ ? whole : std::string{xml_text(node)};
    present_->texts[name].push_back(text);
    if (node.text().empty()) return;
    std::string label = (name == "value" ? node.parent() : node).attribute("name").value();
    const bool is_extension = label.empty() && is_own_extension(node);
    if (is_extension && reads_whole_) label = name;
    has_more |= (is_extension || text != whole) && name != "description";
    present_->values.emplace(label.empty() ? name : "@" + label, text);
  }

  std::string_view entry_;
  bool reads_whole_;
  const std::function<void(XmlEntry)>& take_;
  std::optional<XmlEntry> present_;
  std::optional<int> entry_depth_;
};

}  // namespace

void read_xml_entries(std::string_view text, InputFile& file, std::string_view entry,
                      const std::function<void(XmlEntry)>& take) {
  pugi::xml_document document = parse_xml(text, file.name);
  EntryCollector collector{entry, file.follows(Rule::kWholeXmlText), take};
  document.traverse(collector);
  collector.hand_over();
  if (collector.has_more) file.applies(Rule::kWholeXmlText);
}

std::vector<XmlEntry> xml_entries(std::string_view text, InputFile& file, std::string_view entry) {
  std::vector<XmlEntry> entries;
  read_xml_entries(text, file, entry, [&](XmlEntry one) { entries.push_back(std::move(one)); });
  return entries;
}

}  // namespace skein
