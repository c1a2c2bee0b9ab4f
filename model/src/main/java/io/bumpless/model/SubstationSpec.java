package io.bumpless.model;

import org.jspecify.annotations.Nullable;

/**
 * A substation of a network.
 *
 * @param commandFrom the component whose output is this substation's command
 * @param group the input group whose inputs are sealed together; null lets the manager choose
 */
public record SubstationSpec(String name, String commandFrom, @Nullable String group) {}
