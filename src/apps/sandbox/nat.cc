#include "apps/sandbox/nat.hh"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <linux/netfilter.h>
#include <linux/netfilter/nf_conntrack_common.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/netlink.h>
#include <net/if.h>

#include <array>
#include <system_error>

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

// A chain is named after its type.
std::string chain(const char* type, uint32_t hook, uint32_t priority) {
  return add(NFT_MSG_NEWCHAIN,
             text(NFTA_CHAIN_TABLE, kTable) + text(NFTA_CHAIN_NAME, type) + text(NFTA_CHAIN_TYPE, type) +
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

std::string is_udp_to_ephemeral_port() {
  constexpr uint16_t kFirstEphemeralPort = 32'768;
  return meta(NFT_META_L4PROTO, NFT_CMP_EQ, uint8_t{IPPROTO_UDP}) + load(NFT_PAYLOAD_TRANSPORT_HEADER, 2, 2) +
         compare(NFT_CMP_GTE, uint16_t{htons(kFirstEphemeralPort)});
}

std::string is_new() {
  return step("ct", word(NFTA_CT_KEY, NFT_CT_STATE) + word(NFTA_CT_DREG, NFT_REG_1)) +
         compare(NFT_CMP_EQ, uint32_t{NF_CT_STATE_BIT(IP_CT_NEW)});
}

std::string drop() {
  return step("immediate",
              word(NFTA_IMMEDIATE_DREG, NFT_REG_VERDICT) +
                  nest(NFTA_IMMEDIATE_DATA, nest(NFTA_DATA_VERDICT, word(NFTA_VERDICT_CODE, NF_DROP))));
}

// iif lan oif != lan masquerade
// iif != lan iif != lo udp dport >= 32768 ct state new drop
//
// Without the second, the kernel would remember a peer's packet that comes before a device's own, and so give
// the device another port. No hole could then be punched.
std::string nat_rules(int lan) {
  constexpr uint32_t kSourceNatPriority = 100;
  const std::string is_from_outside =
      meta(NFT_META_IIF, NFT_CMP_NEQ, lan) + meta(NFT_META_IIF, NFT_CMP_NEQ, if_nametoindex("lo"));
  return add(NFT_MSG_NEWTABLE, text(NFTA_TABLE_NAME, kTable)) +
         chain("nat", NF_INET_POST_ROUTING, kSourceNatPriority) + chain("filter", NF_INET_LOCAL_IN, 0) +
         rule("nat",
              meta(NFT_META_IIF, NFT_CMP_EQ, lan) + meta(NFT_META_OIF, NFT_CMP_NEQ, lan) + step("masq", "")) +
         rule("filter", is_from_outside + is_udp_to_ephemeral_port() + is_new() + drop(), NLM_F_ACK);
}

// iif lan oif link daddr PEERS snat to ADDRESS
//
// A new rule goes before those that are there. The prefix is of whole bytes.
std::string alias_rule(int lan, int link, const StationAlias& alias) {
  const bool is_ipv6 = alias.address.find(':') != std::string::npos;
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
} catch (const std::system_error& error) {
  throw std::runtime_error(fmt::format(
      "{}; `nat` needs the kernel's modules nf_tables, nft_chain_nat, nft_nat, nft_masq and nft_ct",
      error.what()));
}

}  // namespace
}  // namespace nft

void translate_addresses_of(int lan) { nft::apply(nft::nat_rules(lan)); }

void translate_to_alias(int lan, int link, const StationAlias& alias) {
  nft::apply(nft::alias_rule(lan, link, alias));
}

}  // namespace skein
