#include "apps/sandbox/nat.hh"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <linux/netfilter.h>
#include <linux/netfilter/nf_conntrack_common.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/netfilter/nfnetlink_conntrack.h>
#include <linux/netlink.h>
#include <net/if.h>

#include <array>
#include <system_error>

#include "apps/sandbox/netlink.hh"
#include "apps/sandbox/raw_netlink.hh"

namespace skein {
namespace nft {
namespace {

using raw_netlink::attribute;
using raw_netlink::nest;
using raw_netlink::text;

constexpr const char* kTable = "skein";

std::string word(uint16_t type, uint32_t value) { return raw_netlink::number(type, htonl(value)); }

std::string message(int type, int flags, const std::string& attributes) {
  const nfgenmsg header{NFPROTO_INET, NFNETLINK_V0, htons(NFNL_SUBSYS_NFTABLES)};
  return raw_netlink::request(static_cast<uint16_t>(type), static_cast<uint16_t>(flags),
                              std::string{bytes_of(header)} + attributes);
}

std::string add(int kind, const std::string& attributes, int flags = 0) {
  return message(NFNL_SUBSYS_NFTABLES << 8 | kind, NLM_F_CREATE | flags, attributes);
}

std::string chain(const char* name, const char* type, uint32_t hook, uint32_t priority) {
  return add(NFT_MSG_NEWCHAIN,
             text(NFTA_CHAIN_TABLE, kTable) + text(NFTA_CHAIN_NAME, name) + text(NFTA_CHAIN_TYPE, type) +
                 nest(NFTA_CHAIN_HOOK, word(NFTA_HOOK_HOOKNUM, hook) + word(NFTA_HOOK_PRIORITY, priority)));
}

std::string rule(const char* in_chain, const std::string& steps, int flags = 0) {
  return add(
      NFT_MSG_NEWRULE,
      text(NFTA_RULE_TABLE, kTable) + text(NFTA_RULE_CHAIN, in_chain) + nest(NFTA_RULE_EXPRESSIONS, steps),
      flags);
}

std::string step(const char* name, const std::string& settings) {
  return nest(NFTA_LIST_ELEM, text(NFTA_EXPR_NAME, name) + nest(NFTA_EXPR_DATA, settings));
}

// Of what the step before has loaded.
template <typename Value>
std::string compare(nft_cmp_ops how, Value value) {
  return step("cmp", word(NFTA_CMP_SREG, NFT_REG_1) + word(NFTA_CMP_OP, how) +
                         nest(NFTA_CMP_DATA, attribute(NFTA_DATA_VALUE, bytes_of(value))));
}

template <typename Value>
std::string meta(nft_meta_keys key, nft_cmp_ops how, Value value) {
  return step("meta", word(NFTA_META_KEY, key) + word(NFTA_META_DREG, NFT_REG_1)) + compare(how, value);
}

std::string load(nft_payload_bases header, uint32_t offset, uint32_t size) {
  return step("payload", word(NFTA_PAYLOAD_DREG, NFT_REG_1) + word(NFTA_PAYLOAD_BASE, header) +
                             word(NFTA_PAYLOAD_OFFSET, offset) + word(NFTA_PAYLOAD_LEN, size));
}

std::string has_state(uint32_t bit) {
  return step("ct", word(NFTA_CT_KEY, NFT_CT_STATE) + word(NFTA_CT_DREG, NFT_REG_1)) +
         compare(NFT_CMP_EQ, bit);
}

// Loading anything of a packet's socket ends the rule if there is none.
std::string has_socket() {
  return step("socket", word(NFTA_SOCKET_KEY, NFT_SOCKET_TRANSPARENT) + word(NFTA_SOCKET_DREG, NFT_REG_1));
}

std::string verdict(uint32_t code) {
  return step("immediate",
              word(NFTA_IMMEDIATE_DREG, NFT_REG_VERDICT) +
                  nest(NFTA_IMMEDIATE_DATA, nest(NFTA_DATA_VERDICT, word(NFTA_VERDICT_CODE, code))));
}

// nat:      iif lan oif != lan masquerade
// filter:   iif != lan iif != lo udp ct state new, accept if a socket wants it, or else drop
//
// The kernel would remember a peer's packet that comes before a device's own, and so give the device another
// port. No hole could then be punched.
//
// A new rule goes before those that are there.
std::string nat_rules(int lan) {
  constexpr uint32_t kSourceNatPriority = 100;
  const std::string is_leaving = meta(NFT_META_IIF, NFT_CMP_EQ, lan) + meta(NFT_META_OIF, NFT_CMP_NEQ, lan);
  const std::string is_unasked_udp =
      meta(NFT_META_IIF, NFT_CMP_NEQ, lan) + meta(NFT_META_IIF, NFT_CMP_NEQ, if_nametoindex("lo")) +
      meta(NFT_META_L4PROTO, NFT_CMP_EQ, uint8_t{IPPROTO_UDP}) + has_state(NF_CT_STATE_BIT(IP_CT_NEW));
  return add(NFT_MSG_NEWTABLE, text(NFTA_TABLE_NAME, kTable)) +
         chain("nat", "nat", NF_INET_POST_ROUTING, kSourceNatPriority) +
         chain("filter", "filter", NF_INET_LOCAL_IN, 0) + rule("nat", is_leaving + step("masq", "")) +
         rule("filter", is_unasked_udp + verdict(NF_DROP)) +
         rule("filter", is_unasked_udp + has_socket() + verdict(NF_ACCEPT), NLM_F_ACK);
}

// iif lan oif link daddr PEERS snat to ADDRESS
//
// The prefix is of whole bytes.
std::string alias_rule(int lan, int link, const StationAlias& alias) {
  const bool is_ipv6 = skein::is_ipv6(alias.address);
  const auto value = [&](const std::string& address, size_t size) {
    std::array<char, sizeof(in6_addr)> bytes{};
    inet_pton(is_ipv6 ? AF_INET6 : AF_INET, address.c_str(), bytes.data());
    return attribute(NFTA_DATA_VALUE, {bytes.data(), size});
  };
  const size_t slash = alias.peers.find('/');
  const auto prefix_bytes = static_cast<uint32_t>(std::stoul(alias.peers.substr(slash + 1)) / 8);
  const uint8_t family = is_ipv6 ? NFPROTO_IPV6 : NFPROTO_IPV4;
  const uint32_t destination_at = is_ipv6 ? 24 : 16;
  const std::string is_for_peers =
      load(NFT_PAYLOAD_NETWORK_HEADER, destination_at, prefix_bytes) +
      step("cmp", word(NFTA_CMP_SREG, NFT_REG_1) + word(NFTA_CMP_OP, NFT_CMP_EQ) +
                      nest(NFTA_CMP_DATA, value(alias.peers.substr(0, slash), prefix_bytes)));
  const std::string translate =
      step("immediate", word(NFTA_IMMEDIATE_DREG, NFT_REG_1) +
                            nest(NFTA_IMMEDIATE_DATA,
                                 value(alias.address, is_ipv6 ? sizeof(in6_addr) : sizeof(in_addr)))) +
      step("nat", word(NFTA_NAT_TYPE, NFT_NAT_SNAT) + word(NFTA_NAT_FAMILY, family) +
                      word(NFTA_NAT_REG_ADDR_MIN, NFT_REG_1));
  return rule("nat",
              meta(NFT_META_IIF, NFT_CMP_EQ, lan) + meta(NFT_META_OIF, NFT_CMP_EQ, link) +
                  meta(NFT_META_NFPROTO, NFT_CMP_EQ, family) + is_for_peers + translate,
              NLM_F_ACK);
}

void apply(const std::string& changes) try {
  raw_netlink::ask(NETLINK_NETFILTER,
                   message(NFNL_MSG_BATCH_BEGIN, 0, "") + changes + message(NFNL_MSG_BATCH_END, 0, ""),
                   "set up NAT");
  // Without such answers, a packet's row could not say that its device refused it.
  require_answers_on_connections();
} catch (const std::system_error& error) {
  throw std::runtime_error(
      fmt::format("{}; `nat` needs the kernel's modules nf_tables, nft_chain_nat, nft_nat, nft_masq, nft_ct, "
                  "nft_socket and nf_conntrack_netlink",
                  error.what()));
}

}  // namespace
}  // namespace nft

void require_answers_on_connections() {
  raw_netlink::ask(NETLINK_NETFILTER,
                   nft::message(NFNL_SUBSYS_CTNETLINK << 8 | IPCTNL_MSG_CT_GET_STATS, 0, ""),
                   "ask the NAT about its connections");
}

void translate_addresses_of(int lan) { nft::apply(nft::nat_rules(lan)); }

void translate_to_alias(int lan, int link, const StationAlias& alias) {
  nft::apply(nft::alias_rule(lan, link, alias));
}

}  // namespace skein
