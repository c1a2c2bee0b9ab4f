package io.bumpless.model;

/** The job of a node in the cluster. */
public enum NodeRole {
  MANAGER,
  GATEWAY,
  WORKER
}
