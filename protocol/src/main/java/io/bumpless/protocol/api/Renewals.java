package io.bumpless.protocol.api;

import java.util.SortedMap;

/** Requests for new certificates, or those certificates, by the name of their node. */
public record Renewals(SortedMap<String, String> textsByNode) {}
