package dev.driftwood.replication.ratis;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** Plugs {@link OutboundRaftRpc} into Ratis, which instantiates this class by its name. */
public final class RatisRpcFactory implements RpcType {
    private static final String KEY = "driftwood.outbound";

    static Parameters using(OutboundRaftRpc outbound) {
        var parameters = new Parameters();
        parameters.put(KEY, outbound, OutboundRaftRpc.class);
        return parameters;
    }

    @Override
    public String name() {
        return RatisRpcFactory.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
        return parameters.getNonNull(KEY, OutboundRaftRpc.class);
    }
}
