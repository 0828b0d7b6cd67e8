# A certificate from a fast clock locked a member out

**Found by** a model-run test of the operator's tools. A member enrolled while a coordinator's clock was 20 days ahead, and was refused after the correction.

**Cause.** A node read only its certificate's expiry, so it did not notice one that was not valid yet.

**Fix.** A node without a lease also enrols again if the certificate's start is in the future; a service logs that it needs `provision`. The node's own clock may be the wrong one, so a refusal does not stop it. The start is read from the certificate's DER, which also works for saved ones. It cannot be derived from the expiry, because validities differ.

**Test.** `test_member_whose_certificate_is_not_valid_yet_enrols_again` in `tests/coordinator/test_enrolment.py`.
