#pragma once

#include "security/access_verifier.h"

// The payload of a resume token.
namespace voxcast {

Bytes serialize_resume_grant(const ResumeGrant& grant);
// Ignores any bytes after the grant.
Result<ResumeGrant> parse_resume_grant(ByteSpan payload);

}  // namespace voxcast
