#include <cstdlib>

#include "relay/viewers/claim_ledger.h"
#include "security/handshake_proof.h"
#include "transport/datagram/datagram_header.h"
#include "transport/datagram/hello_extensions.h"
#include "transport/proof_text.h"

namespace voxcast {
namespace {

// An admitted viewer has a key, and can sign any claim. The ledger then gets its fields.
void check_claim(ByteSpan text) {
  const std::optional<ClaimFields> claim = parse_claim(text);
  if (!claim) return;
  const std::optional<ClaimFields> copy = parse_claim(serialize_claim(*claim));
  if (!copy || ClaimFields::get_fields(*copy) != ClaimFields::get_fields(*claim)) std::abort();
  ClaimLedger ledger;
  for (const ClusterTime now : {ClusterTime(500'000h), claim->send_time}) {
    if (ledger.redeem_claim(now, *claim, 1) && ledger.redeem_claim(now, *claim, 2)) std::abort();
  }
}

void check_proof(ByteSpan proof) {
  if (verify_handshake_proof(proof, "a key that no input knows")) std::abort();
  check_claim(get_handshake_claim(proof));
}

}  // namespace
}  // namespace voxcast

// Takes the input as a claim, and as a proof in each form in which a transport carries one.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace voxcast;
  const ByteSpan input(data, size);
  check_claim(input);
  check_proof(input);
  check_proof(parse_proof(as_string_view(input)));
  if (parse_datagram_header(input)) check_proof(detach_proof(input).proof);
  return 0;
}
