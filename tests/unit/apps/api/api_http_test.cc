#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/read.hpp>
#include <asio/read_until.hpp>
#include <asio/write.hpp>
#include <nlohmann/json.hpp>
#include <thread>

#include "apps/api/api_rig.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;
using nlohmann::json;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

class ApiHttp : public testing::Test {
 protected:
  ApiHttp() {
    std::vector<ApiListener> listeners;
    for (uint32_t endpoint = 0; endpoint < 3; ++endpoint) {
      tcp::acceptor acceptor(loop_, {asio::ip::address_v4::loopback(), 0});
      addresses_.push_back(acceptor.local_endpoint());
      listeners.push_back({EndpointId{endpoint}, FileDescriptor(acceptor.release(), "listen")});
    }
    api.emplace(rig.setup(), std::move(listeners));
    api->start(kApiStartUnixNs);
  }

  tcp::socket send(uint32_t endpoint, std::string_view request) {
    tcp::socket socket(loop_);
    socket.connect(addresses_[endpoint]);
    asio::write(socket, asio::buffer(request));
    return socket;
  }

  static std::string read_to_end(tcp::socket socket, std::string answer = {}) {
    std::error_code error;
    asio::read(socket, asio::dynamic_buffer(answer), error);
    EXPECT_EQ(error, asio::error::eof);
    return answer;
  }

  json get_link(uint32_t endpoint) {
    const std::string answer =
        read_to_end(send(endpoint, "GET /link?endpoint=a HTTP/1.1\r\nHost: x\r\n\r\n"));
    return json::parse(answer.substr(answer.find("\r\n\r\n")));
  }

  ApiRig rig{R"(handover.outage = "60 ms"
                handover.outage_every_slot = true
                notices.lead = "300 ms")"};
  std::optional<EndpointApi> api;

 private:
  asio::io_context loop_;
  std::vector<tcp::endpoint> addresses_;
};

TEST_F(ApiHttp, APageOfAnyOriginMayReadEveryAnswer) {
  for (const std::string request : {"GET /link", "GET /satellites", "GET /notices", "GET /none", "PUT /link",
                                    "POST /handover", "OPTIONS /handover"}) {
    tcp::socket socket = send(0, request + " HTTP/1.1\r\nOrigin: http://server\r\n\r\n");
    std::string header;
    asio::read_until(socket, asio::dynamic_buffer(header), "\r\n\r\n");
    EXPECT_THAT(header, HasSubstr("Access-Control-Allow-Origin: *\r\n")) << request;
  }
}

TEST_F(ApiHttp, ABrowserIsToldThatItMayPostJson) {
  const std::string answer = read_to_end(send(0, "OPTIONS /handover HTTP/1.1\r\n\r\n"));
  EXPECT_THAT(answer, StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(answer, HasSubstr("Access-Control-Allow-Methods: POST\r\n"));
  EXPECT_THAT(answer, HasSubstr("Access-Control-Allow-Headers: *\r\n"));
}

TEST_F(ApiHttp, EachEndpointSeesItsOwnLink) {
  rig.time = RunTime{510ms};
  const json link = get_link(1);
  EXPECT_EQ(link["endpoint"], "b");
  EXPECT_EQ(link["state"], "outage");
  EXPECT_EQ(link["satellite"], rig.network.name(rig.truth.at(rig.now()).endpoints[1].satellite));
  rig.time = RunTime{560ms};
  EXPECT_EQ(get_link(1)["state"], "up");
  EXPECT_EQ(get_link(2)["state"], "up");
  EXPECT_TRUE(get_link(2)["satellite"].is_null());
}

TEST_F(ApiHttp, AStreamStartsWithOpenNoticesAndEndsWithTheRun) {
  rig.time = RunTime{250ms};
  std::string first, late;
  tcp::socket first_reader = send(0, "GET /notices HTTP/1.1\r\n\r\n");
  asio::read_until(first_reader, asio::dynamic_buffer(first), "planned");
  tcp::socket late_reader = send(0, "GET /notices HTTP/1.0\r\n\r\n");
  asio::read_until(late_reader, asio::dynamic_buffer(late), "planned");
  rig.time = RunTime{600ms};
  api->stop();
  EXPECT_THAT(read_to_end(std::move(first_reader), first),
              testing::AllOf(HasSubstr("done"), EndsWith("}\n\r\n0\r\n\r\n")));
  EXPECT_THAT(read_to_end(std::move(late_reader), late), HasSubstr("}\n{\"kind\":\"done\""));
  EXPECT_EQ(rig.handovers.size(), 2);
}

TEST_F(ApiHttp, AClientThatWaitsToSendItsBodyIsAskedForIt) {
  tcp::socket socket = send(0, "GET /link HTTP/1.1\r\nExpect: 100-Continue\r\nContent-Length: 2\r\n\r\n");
  std::string first;
  asio::read_until(socket, asio::dynamic_buffer(first), "\r\n\r\n");
  EXPECT_EQ(first, "HTTP/1.1 100 Continue\r\n\r\n");
  asio::write(socket, asio::buffer("{}", 2));
  EXPECT_THAT(read_to_end(std::move(socket)), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(read_to_end(send(
                  0, "POST /handover HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 99999\r\n\r\n")),
              StartsWith("HTTP/1.1 413"));
}

TEST_F(ApiHttp, BadRequestsAreRefusedAndHarmNobody) {
  std::vector<tcp::socket> idle;
  idle.reserve(100);
  for (int count = 0; count < 100; ++count) idle.push_back(send(1, "GET /li"));
  EXPECT_THAT(read_to_end(send(0, "GET / HTTP/1.1\r\n\r\n")), StartsWith("HTTP/1.1 404"));
  EXPECT_THAT(read_to_end(send(0, "POST /link HTTP/1.1\r\n\r\nbody")), StartsWith("HTTP/1.1 405"));
  EXPECT_THAT(read_to_end(send(0, "\r\n\r\n")), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(read_to_end(send(0, std::string(20'000, 'x'))), StartsWith("HTTP/1.1 431"));
  for (int count = 0; count < 200; ++count) ASSERT_EQ(get_link(0)["endpoint"], "a");
  idle.clear();
  EXPECT_EQ(get_link(1)["endpoint"], "b");
}

TEST_F(ApiHttp, NoPartOfARequestPassesTheLimit) {
  const std::string start = "GET /link HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n", much(70'000, 'x');
  std::string chunks;
  for (int count = 0; count < 100; ++count) chunks += "1;" + much.substr(0, 4000) + "\r\nx\r\n";
  for (const std::string& body : {"0\r\nNote: " + much + "\r\n\r\n", "0;" + much + "\r\n\r\n", chunks})
    EXPECT_THAT(read_to_end(send(0, start + body)), StartsWith("HTTP/1.1 413"));
  EXPECT_THAT(read_to_end(send(0, start + "2\r\n{}\r\n0\r\nNote: x\r\n\r\n")), StartsWith("HTTP/1.1 200"));

  tcp::socket by_lines = send(0, "GET /link HTTP/1.1\r\nNote: x\r\nN");
  for (int count = 0; count < 30; ++count) {
    std::this_thread::sleep_for(1ms);
    asio::write(by_lines, asio::buffer("ote: " + much.substr(0, 400) + "\r\nN"));
  }
  asio::write(by_lines, asio::buffer(std::string{"ote: x\r\n\r\n"}));
  EXPECT_THAT(read_to_end(std::move(by_lines)), StartsWith("HTTP/1.1 431"));
}

TEST_F(ApiHttp, ConnectionsThatAreLeftOpenGiveUpTheirPlaces) {
  std::vector<tcp::socket> left;
  left.reserve(128);
  for (int count = 0; count < 64; ++count) {
    left.push_back(send(0, "GET /li"));
    left.push_back(send(1, "GET /link HTTP/1.1\r\n\r\n"));
  }
  EXPECT_EQ(get_link(0)["endpoint"], "a");
  EXPECT_EQ(get_link(1)["endpoint"], "b");
}

// To the service, the rig's clock and start look like a wall clock that has been stepped.
TEST_F(ApiHttp, WallClockTimesFollowTheWallClock) {
  const Nanos before = std::chrono::system_clock::now().time_since_epoch();
  const Nanos told{get_link(0)["unix_ns"].get<int64_t>()};
  EXPECT_GE(told, before - kLateAfter);
  EXPECT_LE(told, std::chrono::system_clock::now().time_since_epoch());
}

}  // namespace
}  // namespace skein
