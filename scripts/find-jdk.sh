# shellcheck shell=bash
# Sourced by the other scripts. Exports JAVA_HOME as a JDK of version 25 or later, or exits.

is_supported_jdk() {
  [[ -x $1/bin/javac && -r $1/release && $(<"$1/release") =~ JAVA_VERSION=\"(2[5-9]|[3-9][0-9]) ]]
}

find_jdk() {
  local candidate
  for candidate in "${JAVA_HOME:-}" /usr/lib/jvm/* /opt/java/* /opt/jdk* "${HOME:-}"/.sdkman/candidates/java/* \
    "${HOME:-}"/.jdks/* "$(dirname "$(readlink -f "$(command -v javac)")")/.."; do
    if is_supported_jdk "$candidate"; then
      export JAVA_HOME="$candidate"
      return
    fi
  done
  echo "bumpless needs JDK 25 or later. Install one and set JAVA_HOME to it." >&2
  exit 2
}

find_jdk
