package io.bumpless.engine.binding;

import io.bumpless.engine.loader.ClassScope;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.Timing;
import io.bumpless.sdk.ComponentType;
import java.util.function.Function;

/**
 * What the component objects of one definition are created from.
 *
 * @param typeFactory returns a new object of the type, in classes that are not corrupt
 * @param hasCacheAllowance true if a step may exceed its budget while it fills caches in fields
 */
public record ComponentSource(
    Function<ClassScope, ComponentType> typeFactory,
    ComponentDefinition definition,
    Timing timing,
    boolean hasCacheAllowance) {}
