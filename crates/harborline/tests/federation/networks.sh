# Makes a small internet, and has each `harborline` run on the machine that its --dir names. It must be run in a
# network namespace and a mount namespace of its own, so that nothing outlasts it.
mount -t tmpfs none /run
printf '127.0.0.1 localhost\n198.51.100.1 acme.example\n198.51.100.2 bolt.example\n' > /run/hosts
mount --bind /run/hosts /etc/hosts
echo 'nameserver 127.0.0.1' > /run/resolv.conf
mount --bind /run/resolv.conf /etc/resolv.conf
ip link add name internet up type bridge

machine() {
    ip netns add $1
    ip -n $1 link set lo up
}

# A machine that anyone can dial, at 198.51.100.$2.
reachable() {
    machine $1
    ip link add name to-$1 up master internet type veth peer name outside netns $1
    ip -n $1 address add 198.51.100.$2/24 dev outside
    ip -n $1 link set outside up
}

# A machine whose router, at 198.51.100.$2, lets in nothing but replies.
behind_nat() {
    machine $1
    reachable $1-nat $2
    ip -n $1-nat link add name inside up type veth peer name home netns $1
    ip -n $1-nat address add 192.168.$2.1/24 dev inside
    ip -n $1 address add 192.168.$2.2/24 dev home
    ip -n $1 link set home up
    ip -n $1 route add default via 192.168.$2.1
    ip netns exec $1-nat sh -c 'echo 1 > /proc/sys/net/ipv4/ip_forward'
    ip netns exec $1-nat nft "table ip router {
        counter strays {}
        chain in { type filter hook prerouting priority raw; iifname inside ip daddr != { 198.51.100.0/24, 192.168.0.0/16 } counter name strays; }
        chain out { type nat hook postrouting priority srcnat; oifname outside masquerade ${3-}; }
        chain through { type filter hook forward priority filter; iifname outside ct state != established drop; }
        chain own { type filter hook input priority filter; iifname outside drop; }
    }"
}

reachable acme 1
reachable bolt 2
behind_nat cargo 3
# This one gives each destination a port of its own, so no hole can be punched in it.
behind_nat drays 4 fully-random
behind_nat ann 5

harborline() {
    if [[ " $* " =~ " --dir "([a-z]+) ]]; then
        ip netns exec "${BASH_REMATCH[1]}" harborline "$@"
    else
        command harborline "$@"
    fi
}
