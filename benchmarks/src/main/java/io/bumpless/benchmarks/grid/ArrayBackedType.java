package io.bumpless.benchmarks.grid;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;

/**
 * Runs the code of {@code type} with an {@link ArrayTable} for each zero-initialized fixed-size
 * table.
 */
record ArrayBackedType(ComponentType type) implements ComponentType {
  @Override
  public String getName() {
    return type.getName();
  }

  @Override
  public Component create(Setup setup) {
    // Only creation goes through the proxy; steps call the tables directly.
    InvocationHandler handler =
        (_, method, arguments) ->
            method.getName().equals("declareTable") && method.getParameterCount() == 3
                ? ArrayTable.allocateTable((int) arguments[1], (long) arguments[2])
                : method.invoke(setup, arguments);
    return type.create(
        (Setup)
            Proxy.newProxyInstance(
                Setup.class.getClassLoader(), new Class<?>[] {Setup.class}, handler));
  }
}
