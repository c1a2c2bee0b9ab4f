package io.bumpless.protocol.api;

/**
 * The texts of the cluster file and of the revocation list, with the authority's signatures. Each
 * is empty if there is no signed one.
 */
public record ClusterFiles(String clusterFile, String revocationList) {}
