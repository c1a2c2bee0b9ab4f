package io.bumpless.client.substation;

/** Whose input the gateways have sealed for a substation and tick. They seal at most one. */
public enum SealedInput {
  NONE,
  /** This client's, or another with an equal payload. */
  OWN,
  OTHER
}
