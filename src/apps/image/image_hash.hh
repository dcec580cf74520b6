#pragma once

#include <fmt/format.h>
#include <openssl/evp.h>

#include <array>
#include <memory>
#include <string>
#include <string_view>

namespace skein {

// A digest in the form that images use.
class ImageHash {
 public:
  ImageHash() { EVP_DigestInit_ex(state_.get(), EVP_sha256(), nullptr); }

  ImageHash& add(std::string_view bytes) {
    EVP_DigestUpdate(state_.get(), bytes.data(), bytes.size());
    return *this;
  }

  // Call once.
  std::string finish() {
    std::array<uint8_t, 32> sum{};
    EVP_DigestFinal_ex(state_.get(), sum.data(), nullptr);
    return fmt::format("sha256:{:02x}", fmt::join(sum, ""));
  }

 private:
  std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> state_{EVP_MD_CTX_new(), EVP_MD_CTX_free};
};

}  // namespace skein
