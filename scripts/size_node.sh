# shellcheck shell=bash
# A JVM sizes itself before it can read a node's settings, so the launchers hand it `memory`.

# size_node ARGS...: adds to $options, given the arguments of `driftwood node`.
size_node() {
  local config=${*: -1} memory=
  config=${config#--config=}
  if [ -f "$config" ] && [ -r "$config" ]; then
    # The first step makes lines as the node does: without byte order marks and comments, and with continued lines joined.
    memory=$(LC_ALL=C sed -zE 's/\xEF\xBB\xBF//g; s/\r\n?/\n/g; s/(^|\n)\s*[#!][^\n]*//g; s/\\\n[ \t]*//g' "$config" |
      LC_ALL=C sed -nE 's/^\s*memory\s*[=:[:space:]]\s*([1-9][0-9]*) ?([kmgt]?)(i?b)?\s*$/\1\2/Ip' | tail -n 1)
  fi
  if [[ ${DRIFTWOOD_MEMORY:-} =~ ^([0-9]+)\ ?([kmgtKMGT]?) ]]; then memory=${BASH_REMATCH[1]}${BASH_REMATCH[2]}; fi
  # A JVM would refuse a tiny size before the node could say which setting is wrong.
  [[ ${memory,,} =~ ^([0-9]+[gt]|[0-9]{3,}m|[0-9]{6,}k|[0-9]{9,})$ ]] || memory=3g
  options+=("-XX:MaxRAM=$memory")
  # Code that profiles itself is smaller and quicker with less inlining, and a node runs it for its first minute (journal 4231).
  # This is not in jvm.options, since a JVM without C2 would keep such code for good.
  options+=(-XX:C1MaxInlineLevel=2 -XX:C1MaxInlineSize=15)
  # A node keeps code in temporary files so that it takes no memory.
  if [ "$(stat -fc %T /tmp)" = tmpfs ] && [ -w /var/tmp ]; then options+=(-Djava.io.tmpdir=/var/tmp); fi
}
